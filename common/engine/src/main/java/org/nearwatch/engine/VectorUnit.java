package org.nearwatch.engine;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/** Says whether scans should use the Vector API, or their scalar twins. */
public final class VectorUnit {
  /**
   * On an x86 without AVX, the scans' vector code is several times slower than plain loops. The API
   * does not say what the compiler has instructions for, so this goes by the widest {@link
   * FloatVector}: 256 bits come with AVX, and ARM's unit has 128. Commands that match little leave
   * the module out, since the JVM warns of it.
   */
  public static final boolean USABLE =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && VectorSpecies.ofLargestShape(float.class).vectorBitSize()
              >= ("aarch64".equals(System.getProperty("os.arch")) ? 128 : 256);

  private VectorUnit() {}
}
