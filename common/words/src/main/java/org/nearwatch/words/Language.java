package org.nearwatch.words;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A language whose singulars and plurals a keyword can find. See docs/reference/words.md, and for
 * how the tables were chosen, journal/words-plurals.md.
 *
 * <p>A form that is no word costs only room, so the tables err on that side.
 */
public enum Language {
  DE(
      CommonWords.DE,
      """
      [^aeiouy](?<!ung|heit|keit|schaft|ion|[^aeiou]e[lrn]|[ae]uer)  /e /en /s
      ung|heit|keit|schaft|ion|ei|au  /en
      e|[^ie]e[lr]  /n
      [aeiouy]|[^ie]el  /s
      in  /nen
      nis|us  /se /sen
      ..  um/en a/en
      bau  /ten
      amt|bad|band|bild|blatt|brett|buch|dach|dorf|fach|fass|feld|geist|gesicht|gewand|glas  /er /ern
      glied|gott|grab|gras|gut|haus|holz|horn|huhn|kalb|kind|kleid|korn|kraut|lamm|land  /er /ern
      licht|lied|loch|mann|nest|rad|rand|rind|schild|schloss|ski|strauch|tuch|volk|wald|wort  /er /ern
      .*  apfel/aepfel boden/boeden bruder/brueder faden/faeden garten/gaerten hammer/haemmer
      .*  kasten/kaesten laden/laeden mantel/maentel mutter/muetter nagel/naegel ofen/oefen
      .*  sattel/saettel schaden/schaeden tochter/toechter vater/vaeter vogel/voegel
      """),
  EN(
      CommonWords.EN,
      """
      [^sxzhy](?<!^new|^good)|[^cs]h|[aeiou]y|ach|tech  /s
      ss|[aiun]s|x|z|[cs]h|[^aeiou]o  /es
      [^aeiou]|qu  y/ies
      l|ea|oa|ar|ie|hoo  f/ves
      kni|wi|li  fe/ves
      .*  man/men child/children foot/feet tooth/teeth mouse/mice goose/geese
      """),
  ES(
      CommonWords.ES,
      """
      [^sxz]  /s
      [bdijlmnrsuxy]|ch  /es
      .  z/ces
      """),
  FR(
      CommonWords.FR,
      """
      [^sxz](?<!eau)  /s
      au|eu|ou  /x
      .  al/aux ail/aux
      """),
  IT(
      CommonWords.IT,
      """
      .  o/i e/i a/e io/i
      [^aeiousxz]  /s
      [cg]  o/hi a/he ia/e
      ist|m|ot|et  a/i
      .*  uomo/uomini uovo/uova lenzuolo/lenzuola paio/paia
      """),
  NL(
      CommonWords.NL,
      """
      [^sxz]  /s
      [^aeiou](?<![^aeiou][aeiou][bdfgklmnprst])|ij|ie|ee|ei|oe|ui|ou  /en
      bad|blad|dag|dak|gat|pad|slot|spel|vat|weg|artikel|middel  /en
      e  /n
      [aeiou].*[^aeiou]  or/oren ik/iken
      [^aeiou][aeiou]  b/bben d/dden f/ffen g/ggen k/kken l/llen m/mmen n/nnen p/ppen r/rren
      [^aeiou][aeiou]  s/ssen t/tten
      [aeiou]{2}|ij|[lnr]  s/zen f/ven
      .  aad/aden aaf/aven aag/agen aak/aken aal/alen aam/amen aan/anen aap/apen aar/aren
      .  aas/azen aat/aten eed/eden eef/even eeg/egen eek/eken eel/elen eem/emen een/enen
      .  eep/epen eer/eren ees/ezen eet/eten ood/oden oof/oven oog/ogen ook/oken ool/olen
      .  oom/omen oon/onen oop/open oor/oren oos/ozen oot/oten uur/uren uut/uten heid/heden
      kind|lied|goed|volk  /eren
      .*  glas/glazen lid/leden schip/schepen stad/steden
      """),
  PT(
      CommonWords.PT,
      """
      [^sxz]  /s
      [rsz]  /es
      [aeou]  l/is
      .  ao/oes ao/aes m/ns il/is il/eis
      """);

  @SuppressWarnings("ImmutableEnumChecker") // It never changes.
  private final Endings endings;

  @SuppressWarnings("ImmutableEnumChecker") // Nor does this.
  private final Set<String> common;

  Language(Set<String> common, String table) {
    this.common = common;
    endings = new Endings(table);
  }

  /** The language of a code or of a tag, such as "de", "de-DE" or "pt_BR", if it is among these. */
  public static Optional<Language> of(String tag) {
    String code = Locale.forLanguageTag(tag.replace('_', '-')).getLanguage();
    return Stream.of(values()).filter(each -> each.code().equals(code)).findAny();
  }

  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The other words that a folded word finds. */
  Set<String> otherForms(String word) {
    Set<String> forms = new LinkedHashSet<>();
    if (word.chars().allMatch(c -> c >= 'a' && c <= 'z')) {
      forms.addAll(this == DE ? germanForms(word) : endings.otherForms(word));
    }
    forms.remove(word);
    return forms;
  }

  /** Whether a phrase has only words of the kind that any text has. */
  boolean isCommon(String[] words) {
    return Stream.of(words).allMatch(common::contains);
  }

  private List<String> germanForms(String word) {
    List<String> forms = new ArrayList<>();
    for (String written : Umlauts.readings(word)) {
      forms.add(written);
      for (String form : endings.otherForms(written)) {
        forms.addAll(Umlauts.readings(form));
        // A word with an umlaut takes no second one.
        if (written.equals(word) && form.matches(word + "er?n?")) {
          forms.add(Umlauts.inLastVowel(word) + form.substring(word.length()));
        }
      }
    }
    return forms;
  }
}
