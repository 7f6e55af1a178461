package org.nearwatch.words;

import java.util.Set;

/**
 * The articles, pronouns, prepositions, auxiliaries and the like of each language, folded. They are
 * in so many texts that none may be taken for a noun's other form, as "kann" for that of "Kanne".
 */
final class CommonWords {
  static final Set<String> DE =
      of(
          """
          aber all alle allem allen aller alles als also ander andere anderen anderer anderes auch
          auf aus ausser bald bei beide beiden beim bereits bin bis bist bitte dann daher darf das
          dass dem den denen denn der deren des dessen die dies diese diesem diesen dieser dieses
          dir doch dort durch eben ein eine einem einen einer eines einige einigen erst etwa etwas
          euch euer eure fast fuer fur gab gaben ganz gar gegen gern gerne gibt ging hab habe haben
          halt hast hat hatte hatten haette haetten her heute hier hin hinter ich ihm ihn ihnen ihr
          ihre ihren immer ins ist jede jeden jeder jedes jene jetzt kam kamen kann kein keine
          keinen koennen konnen konnte lang laut leider los mag mal man manche mehr mein meine
          meinen meist mich mir mit moechte mochte muss muessen mussen musste nach nah neben nein
          nicht nichts nie noch nun nur oben oder oft ohne per pro schon sehr sei seid seien sein
          seine seinen seit selbst sich sie sind soll sollen sollte sondern sonst statt trotz ueber
          uber und uns unser unsere unten unter viel viele vielen vom von vor wann war warum was
          weg wegen weil weit welche wem wen wenig wenn wer werde werden wie wieder will wir wird
          wohl wollen wollte wurde wurden wuerde zum zur zwar
          """);

  static final Set<String> EN =
      of(
          """
          all also and any are been being both but can could did does down each few for from had
          has have her here hers him his how its may might mine more most much must not now off
          once one only other our ours out over own same shall she should some still such than that
          the their theirs them then there these they this those too under very was well were what
          when where which while who why will with would yes yet you your yours
          """);

  static final Set<String> ES =
      of(
          """
          algo ante antes asi aun bajo cada casi como con contra cual cuales cuando del desde donde
          dos ella ellas ellos entre era eran eras eres esa esas ese eso esos esta estan estas este
          estes esto estos fue han has hasta hay las les los mas menos mis muy nada nos otra otras
          otro otros para pero por pues que quien sea seas segun ser sin sobre somos son soy sus tal
          tan tiene tienes toda todas todo todos tras tres tus una unas uno unos van vas
          """);

  static final Set<String> FR =
      of(
          """
          ainsi alors apres aussi aux avais avait avant avec avez avoir avons bien car cela celle
          ces cet cette ceux chez comme contre dan dans depuis des deux dont donc elle elles entre
          est etait etre eux fait ils jamais les leur leurs lors lui mais meme mes moi moins mon nos
          notre nous ont par pas peu peut peux plus pour puis quand que quel qui sans ses soit son
          sont sous suis sur tes toi ton tous tout toute toutes tres trop une vers vos votre vous
          """);

  static final Set<String> IT =
      of(
          """
          agli alla alle allo altra altre altri altro anche ancora che chi ciao col come con contro
          cosi cui dagli dai dal dalla dalle dallo degli dei del della delle dello dopo dove due era
          eri ero essa esse essi esso fra gia gli hai hanno lei loro lui mai meno mia mie miei mio
          molti molto negli nei nel nella nelle nello noi non ogni oltre per perche pero piu poco
          poi puo pure quale quali quando quasi quella quelle quelli quello questa queste questi
          questo qui sei senza sia siamo solo sono sopra sotto sua sue sugli sui sul sulla sulle
          sullo suo tra tre tua tue tuo tutta tutte tutti tutto una uno voi
          """);

  static final Set<String> NL =
      of(
          """
          aan achter alle alleen allen alles als ben bent bij binnen boven buiten daar dan dat der
          deze die dit doe doen door dus een eens elke even gaan geen had hadden heb hebben heeft hem
          hen het hier hij hoe hun iets jij jou kan kon kunnen maar mag meer men met mij mijn moet
          moeten mogen naar niet niets nog omdat onder ons onze ook over per reeds tegen toch toen
          tot tussen uit van veel voor waar want waren was wat weer wel werd werden wie wij wil
          willen word worden wordt zal zeer zelf zich zij zijn zonder zou zullen
          """);

  static final Set<String> PT =
      of(
          """
          ainda ante antes aos apos aqui ate bem cada com como contra das dela delas dele deles
          depois desde dois dos ela elas ele eles entre era eram eras essa essas esse esses esta
          estao estas este estes foi foram isso isto mais mas menos meu meus muito nao nas nem nos
          num numa onde para pela pelas pelo pelos pois por qual quais quando que quem sao seja sem
          ser seu seus sim sob sobre sua suas tal tambem tao tem tens ter teu toda todas todo todos
          tres tudo uma umas uns vai vais vao voce
          """);

  private CommonWords() {}

  private static Set<String> of(String words) {
    return Set.of(words.strip().split("\\s+", -1));
  }
}
