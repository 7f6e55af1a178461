package org.nearwatch.store.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * Builds, on the heap, a Lucene index of one segment, whose documents are numbered as they are
 * added. They have only terms, so it is a small part of the segment.
 *
 * <pre>
 *   count:4, then each of Lucene's files:  name's length:4  name  length:8  bytes
 * </pre>
 */
final class WordWriter {
  static final String FIELD = "word";

  private static final int BUFFER_MEGABYTES = 32;

  /** So many that nothing is merged before the end. */
  private static final int MERGE_FACTOR = 1000;

  private final ByteBuffersDirectory files = new ByteBuffersDirectory();
  private final Tokens tokens = new Tokens();
  private final List<Field> document;
  private final IndexWriter writer;

  WordWriter() throws IOException {
    // This policy merges only neighbours, and so keeps the documents' numbers.
    LogDocMergePolicy inOrder = new LogDocMergePolicy();
    inOrder.setMergeFactor(MERGE_FACTOR);
    inOrder.setNoCFSRatio(0);
    IndexWriterConfig config =
        new IndexWriterConfig()
            .setRAMBufferSizeMB(BUFFER_MEGABYTES)
            .setUseCompoundFile(false)
            .setMergePolicy(inOrder)
            .setMergeScheduler(new SerialMergeScheduler());
    writer = new IndexWriter(files, config);
    FieldType type = new FieldType();
    type.setIndexOptions(IndexOptions.DOCS);
    type.setOmitNorms(true);
    document = List.of(new Field(FIELD, tokens, type));
  }

  static BytesRef bytesOf(int term, BytesRef reused) {
    Bytes.setInt(reused.bytes, 0, term);
    return reused;
  }

  /** Adds the next document. It can be found by its words only if it is searched. */
  void add(byte[] record, boolean searched) throws IOException {
    tokens.terms.clear();
    if (searched) {
      IndexTerms.ofPost(record, tokens.terms::add);
    }
    writer.addDocument(document);
  }

  void finish(BlockWriter out) throws IOException {
    writer.forceMerge(1);
    writer.close();
    WireWriter head = new WireWriter().i32(files.listAll().length);
    byte[] buffer = new byte[SegmentFile.BLOCK_BYTES];
    for (String name : files.listAll()) {
      try (IndexInput in = files.openInput(name, IOContext.DEFAULT)) {
        out.drain(
            head.i32(name.length()).raw(name.getBytes(UTF_8), 0, name.length()).i64(in.length()));
        for (long left = in.length(); left > 0; left -= buffer.length) {
          int part = (int) Math.min(left, buffer.length);
          in.readBytes(buffer, 0, part);
          out.write(buffer, part);
        }
      }
    }
  }

  private static final class Tokens extends TokenStream {
    final IntArrayList terms = new IntArrayList();
    private final BytesTermAttribute attribute = addAttribute(BytesTermAttribute.class);
    private final BytesRef bytes = new BytesRef(new byte[Integer.BYTES]);

    @Override
    public boolean incrementToken() {
      if (terms.isEmpty()) {
        return false;
      }
      clearAttributes();
      attribute.setBytesRef(bytesOf(terms.popInt(), bytes));
      return true;
    }
  }
}
