import com.google.googlejavaformat.java.Formatter;
import com.google.googlejavaformat.java.FormatterException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Checks ({@code check}) or rewrites ({@code fix}) the layout of every Java source file. */
final class FormatSources {
  public static void main(String[] args) throws IOException {
    boolean fix = args[0].equals("fix");
    List<Path> wrong;
    try (Stream<Path> files = Files.walk(Path.of(""))) {
      List<Path> sources = files.filter(FormatSources::isSource).toList();
      wrong = sources.parallelStream().filter(file -> !isFormatted(file, fix)).toList();
    }
    if (!wrong.isEmpty()) {
      wrong.forEach(file -> System.err.println("not formatted: " + file));
      System.err.println("Run bin/format.");
      System.exit(1);
    }
  }

  private static boolean isSource(Path file) {
    String name = file.toString();
    return name.endsWith(".java") && !name.contains("/target/") && !name.contains("node_modules");
  }

  private static boolean isFormatted(Path file, boolean fix) {
    try {
      String source = Files.readString(file);
      String formatted = new Formatter().formatSourceAndFixImports(source);
      if (fix && !formatted.equals(source)) {
        Files.writeString(file, formatted);
      }
      return fix || formatted.equals(source);
    } catch (FormatterException e) {
      System.err.println(file + ":" + e.getMessage());
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
