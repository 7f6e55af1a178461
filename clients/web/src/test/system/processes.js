// Real clusters and commands, which end with the test that started them.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

/** The first of 1,000 ports. The test files run one at a time. */
export const PORT = Number(process.env.NEARWATCH_TEST_PORT ?? 16000);

const LAUNCHER = fileURLToPath(new URL("../../../../../bin/nearwatch", import.meta.url));

/** A dozen JVMs that do little must start quickly on two cores. */
export const SMALL_JVMS = "-Xms32m -Xmx512m -XX:TieredStopAtLevel=1";

const scratch = mkdtempSync(join(tmpdir(), "nearwatch-test"));
process.on("exit", () => rmSync(scratch, { recursive: true }));

export function scratchPath(name) {
  return join(scratch, name);
}

/** Starts a program, whose output gathers in `out` and `err`. */
export function start(t, [program, ...args], env = {}) {
  const child = spawn(program, args, { env: { ...process.env, NEARWATCH_RUNS: scratch, ...env } });
  const running = { child, out: "", err: "", status: once(child, "close").then(([status]) => status) };
  child.stdout.setEncoding("utf8").on("data", (text) => {
    running.out += text;
  });
  child.stderr.setEncoding("utf8").on("data", (text) => {
    running.err += text;
  });
  t.after(() => child.kill() && running.status);
  return running;
}

export function nearwatch(t, ...args) {
  return start(t, [LAUNCHER, ...args], args[0] === "demo" ? {} : { NEARWATCH_JAVA_OPTS: SMALL_JVMS, LC_ALL: "C" });
}

/** The URL that `up` or `demo` prints once its cluster is healthy. */
export function whenReady(running) {
  return new Promise((resolve, reject) => {
    running.child.stdout.on("data", () => running.out.endsWith("\n") && resolve(running.out.match(/ready (\S+)/)[1]));
    running.status.then(() => reject(new Error(`the cluster did not start: ${running.err}`)));
  });
}

export function startSingle(t, ...options) {
  return whenReady(nearwatch(t, "up", "--single", "--dir", scratchPath("single"), "--port", `${PORT}`, ...options));
}

export async function startCluster(t, ...options) {
  const dir = scratchPath("cluster");
  const stores = options.includes("--stores") ? [] : ["--stores", "0"];
  await whenReady(nearwatch(t, "up", "--dir", dir, "--port", `${PORT}`, "--routers", "1", ...stores, ...options));
  const { gateways, nodes } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  const node = (name) => nodes.find((each) => each.name === name);
  return {
    gateways,
    kill: (name, signal = "SIGKILL") => process.kill(node(name).pid, signal),
    restart: (name) => start(t, node(name).command),
  };
}
