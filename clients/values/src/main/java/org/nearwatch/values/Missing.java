package org.nearwatch.values;

import java.util.regex.Pattern;

/** What programs and people write where they have no value. */
public final class Missing {
  private static final Pattern MARK =
      Pattern.compile(
          "(?i)#?n/?a|n\\.a\\.|<na>|na[nt]|null|\\(null\\)|nil|<nil>|none|undefined|unknown|missing"
              + "|\\\\N|[-–—?]*+");

  /** Spreadsheets' errors in any language, a column that was too narrow, and JavaScript's slip. */
  private static final Pattern ERROR =
      Pattern.compile(
          "#[¡¿]?[\\p{L}/0]++[!?]|#(?:NV|N/[ABD]|Н/Д)|#{3,}+|Err:5\\d\\d|\\[object Object]");

  private Missing() {}

  /** Where a number, a time or an id belongs, such a text can only say that there is none. */
  public static boolean isMark(String text) {
    return MARK.matcher(text).matches();
  }

  /** There should have been a value, but its program failed to compute it. */
  public static boolean isError(String text) {
    return ERROR.matcher(text).matches();
  }
}
