package org.nearwatch.store.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link WordWriter} wrote. It holds nothing but heap. */
final class WordReader {
  private final BytesRef bytes = new BytesRef(new byte[Integer.BYTES]);
  private final @Nullable Terms field;
  private TermsEnum terms = TermsEnum.EMPTY;

  WordReader(BlockInput in, int docs) throws IOException {
    List<LeafReaderContext> leaves = DirectoryReader.open(new Files(in)).leaves();
    if (leaves.size() != 1 || leaves.getFirst().reader().maxDoc() != docs) {
      throw new IllegalStateException("the postings are not those of their segment");
    }
    field = leaves.getFirst().reader().terms(WordWriter.FIELD);
    startAfresh();
  }

  /** Call it after any read has failed, which leaves Lucene's cursors in no known state. */
  void startAfresh() throws IOException {
    terms = field == null ? TermsEnum.EMPTY : field.iterator();
  }

  /** Says how many documents have a term. */
  int seek(int term) throws IOException {
    return terms.seekExact(WordWriter.bytesOf(term, bytes)) ? terms.docFreq() : 0;
  }

  /** Tells which documents have one term, soonest if they are asked for in order. */
  final class Cursor {
    private final int term;
    private final @Nullable TermState state;
    private @Nullable PostingsEnum docs;
    private int asked;

    Cursor(int term) throws IOException {
      this.term = term;
      state = seek(term) == 0 ? null : terms.termState();
    }

    /** The first document that has the term, from this one on. */
    int from(int doc) throws IOException {
      if (state == null) {
        return PostingsEnum.NO_MORE_DOCS;
      } else if (docs == null || doc < asked) {
        terms.seekExact(WordWriter.bytesOf(term, bytes), state);
        docs = terms.postings(docs, PostingsEnum.NONE);
      }
      asked = doc;
      return docs.docID() >= doc
          ? docs.docID()
          : docs.docID() == doc - 1 ? docs.nextDoc() : docs.advance(doc);
    }
  }

  private static final class Files extends BaseDirectory {
    private final SortedMap<String, BlockInput> files = new TreeMap<>();

    Files(BlockInput in) throws IOException {
      super(NoLockFactory.INSTANCE);
      for (int left = in.readInt(); left > 0; left--) {
        String name = new String(in.readBytes(in.readInt()), UTF_8);
        long length = in.readLong();
        files.put(name, in.slice(name, in.getFilePointer(), length));
        in.skipBytes(length);
      }
    }

    @Override
    public String[] listAll() {
      return files.keySet().toArray(String[]::new);
    }

    @Override
    public long fileLength(String name) throws IOException {
      return openInput(name, IOContext.DEFAULT).length();
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
      BlockInput file = files.get(name);
      if (file == null) {
        throw new NoSuchFileException(name);
      }
      return file.clone();
    }

    @Override
    public Set<String> getPendingDeletions() {
      return Set.of();
    }

    @Override
    public void close() {}

    @Override
    public void deleteFile(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) {
      throw new UnsupportedOperationException();
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sync(Collection<String> names) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void syncMetaData() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void rename(String source, String dest) {
      throw new UnsupportedOperationException();
    }
  }
}
