package org.nearwatch.sim;

import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;

/** While a class that it extends runs, each {@link Bazaar} lets results sleep as by default. */
final class SleepingBazaars implements BeforeAllCallback, AfterAllCallback {
  /** How many such classes are running. Nested ones count too. */
  private static int depth;

  static long awakeSeconds() {
    return depth > 0 ? Settings.DEFAULTS.get(Setting.AWAKE_SECONDS) : 0;
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    depth++;
  }

  @Override
  public void afterAll(ExtensionContext context) {
    depth--;
  }
}
