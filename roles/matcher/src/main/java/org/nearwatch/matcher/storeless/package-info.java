/**
 * What only a cluster with no store needs. There a matcher's copy may be the last of its group, so
 * one that is out of service, half of a merge or part of a lost group is kept and put to use. With
 * a store such a copy is dropped, and the group is rebuilt. Start with {@link
 * org.nearwatch.matcher.storeless.LastCopies}, which is the only way in.
 */
@NullMarked
package org.nearwatch.matcher.storeless;

import org.jspecify.annotations.NullMarked;
