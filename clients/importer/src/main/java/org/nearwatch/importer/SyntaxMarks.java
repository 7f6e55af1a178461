package org.nearwatch.importer;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * What the user has said of the marks that some programs write as syntax and others as text. Where
 * nothing is said and a table does not show it, the table is refused.
 */
final class SyntaxMarks {
  enum Quotes {
    ENCLOSE,
    TEXT
  }

  enum Backslashes {
    ESCAPE,
    TEXT
  }

  enum Null {
    MISSING,
    TEXT
  }

  enum Unplaced {
    REJECT
  }

  @Option(
      names = "--quotes",
      paramLabel = "enclose|text",
      description = "Whether a table's quotes enclose values, if it does not show that.")
  @Nullable Quotes quotes;

  @Option(
      names = "--backslashes",
      paramLabel = "escape|text",
      description = "Whether \\n in a table is a line break, as PostgreSQL and MySQL write it.")
  @Nullable Backslashes backslashes;

  @Option(
      names = "--null",
      paramLabel = "missing|text",
      description = "Whether a table's NULL is a missing value.")
  @Nullable Null nulls;

  @Option(
      names = "--unplaced",
      paramLabel = "reject",
      description =
          "A table's row that has only text lacks its location, and is no part of another.")
  @Nullable Unplaced unplaced;

  @Option(
      names = "--rows",
      paramLabel = "COUNT",
      description = "How many rows FILE has by its writer's count, which proves that it is whole.")
  @Nullable Long rows;
}
