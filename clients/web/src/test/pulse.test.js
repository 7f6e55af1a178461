import assert from "node:assert/strict";
import { test } from "node:test";
import { Pulse } from "../main/client/pulse.js";
import { knownBug } from "./known-bug.js";

test(
  "a stream that brings the live shards' alerts is kept while one shard holds up its progress",
  knownBug("it is left, and no new one begins until the shard is back", "the stream made no progress", () => {
    const pulse = new Pulse(8000);
    pulse.connected();
    assert.doesNotThrow(() => {
      for (let second = 0; second < 120; second++) {
        pulse.waited(1000);
        pulse.heardEvent();
      }
    });
  }),
);
