package org.nearwatch.core.io;

import java.util.function.IntConsumer;

/** The calling thread, and any others that may compute beside it while it waits for them. */
public interface Hands {
  /** As in a simulation. */
  Hands ONE =
      new Hands() {
        @Override
        public int count() {
          return 1;
        }

        @Override
        public void run(int hands, IntConsumer work) {
          work.accept(0);
        }
      };

  int count();

  /**
   * Runs the work here as hand 0, and offers it to the others up to so many. One that has not begun
   * when hand 0 ends never does. It returns when all have ended, and throws what any has thrown.
   */
  void run(int hands, IntConsumer work);
}
