import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

/**
 * Opens a page in the Chromium on the PATH. `complaints` gathers its exceptions, its breaches of the
 * content security policy, and its requests to any other origin.
 */
export async function openPage(t, url) {
  const browser = await chromium.launch({
    executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
  });
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ignoreHTTPSErrors: true });
  page.setDefaultTimeout(90_000);
  const complaints = [];
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (message) => /Content.Security.Policy/i.test(message.text()) && complaints.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || complaints.push(request.url()));
  await page.goto(url);
  return { page, complaints };
}

/** A row is struck out for only a moment. This gives a function that lists all that have been since. */
export async function noteGoneRows(page) {
  const seen = await page.evaluateHandle(() => {
    const rows = new Set();
    new MutationObserver(() => {
      for (const { children } of document.querySelectorAll("#matches .gone")) {
        rows.add(`${children[1].textContent}: ${children[2].textContent}`);
      }
    }).observe(document.getElementById("matches"), { subtree: true, childList: true });
    return rows;
  });
  return () => seen.evaluate((rows) => [...rows]);
}
