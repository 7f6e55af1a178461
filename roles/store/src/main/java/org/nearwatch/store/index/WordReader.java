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
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link WordWriter} wrote, one term at a time. It holds nothing but heap. */
final class WordReader {
  private final BytesRef bytes = new BytesRef(new byte[Integer.BYTES]);
  private final @Nullable Terms field;
  private TermsEnum terms = TermsEnum.EMPTY;
  private @Nullable PostingsEnum postings;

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
    postings = null;
  }

  /** Turns to a term, and says how many documents have it. */
  int seek(int term) throws IOException {
    return terms.seekExact(WordWriter.bytesOf(term, bytes)) ? terms.docFreq() : 0;
  }

  /** The documents of the term that was last found, from the first. It ends any earlier list. */
  PostingsEnum postings() throws IOException {
    postings = terms.postings(postings, PostingsEnum.NONE);
    return postings;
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
