package org.nearwatch.store;

import java.io.IOException;
import java.util.List;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Inquiry;
import org.nearwatch.store.index.View;

/** An inquiry that gets a new view for each step, as it does from a node. */
final class Steps {
  private final Contents contents;
  private final Inquiry inquiry;

  Steps(Contents contents, Question question) {
    this.contents = contents;
    try (View view = contents.view()) {
      inquiry = new Inquiry(question, view);
    }
  }

  boolean advance(long effort) throws IOException {
    try (View view = contents.view()) {
      return inquiry.advance(view, effort);
    }
  }

  List<StoredMatch> matches() {
    return inquiry.matches();
  }
}
