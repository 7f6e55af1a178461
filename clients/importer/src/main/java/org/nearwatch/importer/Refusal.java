package org.nearwatch.importer;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import org.nearwatch.values.Typed;

/** Why a whole file cannot be imported. Each line of the message is one cause. */
final class Refusal extends IOException {
  private static final long serialVersionUID = 1;

  Refusal(List<String> causes) {
    super(causes.stream().map(Typed::printable).collect(joining("\n")));
  }

  Refusal(String cause) {
    this(List.of(cause));
  }

  Refusal(long line, String cause) {
    this(List.of(at(line, cause)));
  }

  static String at(long line, String cause) {
    return "line " + line + ": " + cause;
  }
}
