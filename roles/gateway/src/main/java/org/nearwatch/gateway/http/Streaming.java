package org.nearwatch.gateway.http;

import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.access.Right;

/**
 * What a connection tells the stream that has it, on its event loop.
 *
 * @param right what the caller needs for the stream to stay open
 * @param sweep runs every few seconds
 * @param closed runs once the connection has gone
 */
record Streaming(Caller caller, Right right, Runnable sweep, Runnable closed) {}
