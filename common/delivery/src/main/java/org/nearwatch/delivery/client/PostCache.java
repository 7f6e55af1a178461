package org.nearwatch.delivery.client;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.delivery.SharedPost;

/**
 * Lets frames from any matcher share the {@link SharedPost} of a recent position, and so its
 * rendering. Each position has one slot, which the next post to need it takes over. Large posts
 * have few slots, so the records held stay near 9 MiB at most. More slots would only give the
 * collector more to copy.
 */
final class PostCache {
  /** With it, the small slots hold at most 1 MiB. */
  private static final int LARGE_BYTES = 1024;

  private final @Nullable SharedPost[] small = new SharedPost[1024];
  private final @Nullable SharedPost[] large = new SharedPost[256];

  /** Reads the record at a position. */
  SharedPost read(long position, WireReader in) {
    int length = in.varint();
    int from = in.skip(length);
    @Nullable SharedPost[] slots = length > LARGE_BYTES ? large : small;
    int slot = (int) HashCommon.mix(position) & (slots.length - 1);
    SharedPost post = slots[slot];
    if (post == null || post.position() != position) {
      Records.check(RecordKind.POST, in.array(), from, length);
      post = new SharedPost(position, Arrays.copyOfRange(in.array(), from, from + length));
      slots[slot] = post;
    }
    return post;
  }
}
