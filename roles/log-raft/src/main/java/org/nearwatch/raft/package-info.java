/**
 * The feed's {@link org.nearwatch.log.Consensus}, on Apache Ratis.
 *
 * <p>Raft assumes that a disk never forgets. Here one may come back empty, old or damaged, so every
 * start of Ratis passes a gate: {@link org.nearwatch.raft.StartGate} has the argument, and {@link
 * org.nearwatch.raft.RaftConsensus} runs the steps. {@link org.nearwatch.raft.RaftLogNode} is the
 * way in.
 *
 * <p>These classes depend on the internals of Ratis 3.3.0, and need checking when it is upgraded:
 *
 * <ul>
 *   <li>{@code RatisFiles}, {@code SoundRuns} and {@code MembersRecord} read and edit its files.
 *   <li>{@code Syncs} and {@code Receiver} rely on the order in which its log does its work.
 *   <li>{@code Sender} works round a race in its sender, and its slow search for the point where
 *       two logs diverge. {@code Flight} keeps it from sending entries again and again.
 *   <li>{@code Commits} raises a follower's commit index, and {@code FastChecksum} replaces the
 *       checksum in its writer.
 *   <li>{@code Shortcuts} and {@code Deadlines} take an entry past some of its threads.
 *   <li>{@code Newcomers} has a peer vote for one that it has not seen join, and before it has
 *       heard that it has joined itself.
 *   <li>{@code Elections} times and breaks off its elections, and has a leader give up filling a
 *       peer that is gone.
 *   <li>{@code RatisRun.knock} keeps a follower's channels open for the next election, and {@code
 *       dialBy} sends its calls to where a peer has moved.
 * </ul>
 */
@NullMarked
package org.nearwatch.raft;

import org.jspecify.annotations.NullMarked;
