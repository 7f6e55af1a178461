# A signal's handler or a callback could end a Python stream, or hang all writes

**Found by** a tester of the clients, who showed the stream and the callback, and suspected the rest from the code.

**How it showed.**

- After a handler had raised during `next`, the stream ended as if all its searches had. So did a list of subscriptions after a failed page.
- A callback that called `sys.exit` ended the sender's thread, with `_sending` still true. Every later write hung.
- A test that raises at each point where Python may run a handler, one after the other, hung the writes too.
- A handler's `TimeoutError` passed for the socket's, so the call was retried and the program never saw it.

**Cause.** The client changed its state, took locks and did I/O on the caller's thread, where a handler can raise between almost any two steps. A generator is finished by any exception. `threading.Condition`, `Event` and `Thread.start` are written in Python, so they can themselves be left with a lock held.

| Option | Outcome |
|---|---|
| A stream that has been interrupted raises from then on | Honest, but Ctrl-C in a notebook would cost the watch. It does nothing for `TimeoutError` |
| Tell a handler's exception from a socket's by its traceback | Guesswork under gevent, and `socket.create_connection` swallows it before the client sees it. Not built |
| Hand the whole of `offer` to another thread | Wrong: the interrupted write could be queued after the caller's next one. Not built |
| **The caller only waits, and hands over in single steps** | Chosen |

**Fix.** `apart` runs each try of a call, each read of a stream and each start of a sender on a thread of its own, while the caller waits on a bare lock. A stream takes all events of one read at once, so a backlog does not need a thread for each. A write is one `deque.append`, with no lock, so a handler may even write. The futures' condition is entered without a Python frame, and their callbacks' exceptions are logged. A list is a class, and keeps its cursor.

**Cost.** Processor time of the client, three alternating runs on four shared cores against a single server:

| | before | after |
|---|---|---|
| each of 20,000 `later.post` | 54 to 59 µs | 60 to 66 µs |
| a lone write | 1.5 to 1.8 ms | 2.0 to 2.2 ms |
| a read | 0.75 to 0.84 ms | 1.1 to 1.2 ms |
| each of 20,000 alerts | 69 to 70 µs | 54 to 56 µs |

Reads now need a new thread, as writes always did. So they too fail where Python refuses one, as 3.12.1 does in `atexit`.

**Left.** `concurrent.futures.wait` takes the futures' locks in its own Python code, which the client cannot protect.

**Tests.** `Signals` and `Exceptions` in `test_interruptions.py`. All six failed before.
