package org.nearwatch.importer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * An export that a ledger has recorded, as it compares with today's.
 *
 * @param gone the ids that today's lacks
 * @param shared the numbers of today's ids that it has too
 * @param hadMembers whether it was several gzip members
 */
record EarlierExport(List<String> gone, BitSet shared, Ending.Mark mark, boolean hadMembers) {
  static EarlierExport of(Path entry, Export today) throws IOException, InterruptedException {
    List<String> gone = new ArrayList<>();
    var shared = new BitSet();
    var ids =
        new LoadLedger.Visitor() {
          @Override
          public void id(String id) {
            int number = today.numberOf(id);
            if (number == Export.ABSENT) {
              gone.add(id);
            } else {
              shared.set(number);
            }
          }
        };
    LoadLedger.Summary summary = LoadLedger.read(entry, ids);
    return new EarlierExport(gone, shared, summary.mark(), summary.hasMembers());
  }
}
