// Uses the types that openapi-typescript makes of docs/openapi.yaml. It is compiled, and never run.
import type { components, paths } from "../../../target/openapi.js";

type Schemas = components["schemas"];
type Sent<Call extends { requestBody: { content: { "application/json": unknown } } }> =
  Call["requestBody"]["content"]["application/json"];
type Post = Sent<paths["/v1/posts"]["post"]>;
type Put = Sent<paths["/v1/posts/{id}"]["put"]>;
type Subscription = Sent<paths["/v1/subscriptions"]["post"]>;
type Watch = Sent<paths["/v1/watch"]["post"]>;

const here = { lat: 52.52, lon: 13.405 };

export const posts: Post[] = [
  { ...here, text: "Red bike", id: null, data: { photos: 3 } },
  { ...here, keywords: ["bike"], attributes: { price: 80, new: false }, expires_at: "2030-01-31T18:00:00Z" },
  // @ts-expect-error It has neither text nor keywords.
  { lat: 0, lon: 0 },
  // @ts-expect-error Only a put has a key.
  { lat: 0, lon: 0, text: "Red bike", key: "once" },
  { ...here, text: "Red bike", attributes: { sizes: [26, 28] } },
  // @ts-expect-error A list has no booleans.
  { lat: 0, lon: 0, text: "Red bike", attributes: { sizes: [true] } },
];

export const put: Put = { ...here, text: "Red bike", key: "once" };

export const subscriptions: Subscription[] = [
  { ...here, keywords: ["bike"], k: 5, within_m: 25_000, none: ["broken"], existing: true, owner: "ann" },
  { ...here, keywords: ["bike"], k: 5, where: { price: { max: 100 }, colour: ["red", "blue"], new: false } },
  { ...here, k: 5, area: { bbox: [13, 52, 14, 53] }, all: [["sofa", "couch"]], where: { seller: { not: ["s17"] } } },
  // @ts-expect-error A range has min and max.
  { lat: 0, lon: 0, keywords: ["bike"], k: 5, where: { price: { under: 100 } } },
];

export const watches: Watch[] = [{ subscriptions: ["s1"] }, { subscriptions: ["s1"], compact: true, known_at: 7 }];

export const batch: Schemas["BatchLine"][] = [
  { op: "post", ...here, text: "Red bike" },
  { op: "put", id: "p77", ...here, text: "Red bike" },
  { op: "withdraw", id: "p77" },
  { op: "subscribe", ...here, keywords: ["bike"], k: 5 },
  { op: "unsubscribe", id: "s1" },
  // @ts-expect-error A put names its post.
  { op: "put", lat: 0, lon: 0, text: "Red bike" },
];

type Answers<Path extends keyof paths> = paths[Path] extends { get: { responses: infer All } } ? All : never;

export function nearest(result: Answers<"/v1/subscriptions/{id}">[200]["content"]["application/json"]): number[] {
  return result.matches.map((match) => match.distance_m);
}

export function live(post: Answers<"/v1/posts/{id}">[200]["content"]["application/json"]): string[] {
  return [post.id, post.text, ...post.keywords];
}

export function owned(page: Answers<"/v1/subscriptions">[200]["content"]["application/json"]): string[] {
  return page.subscriptions.map((each) => each.owner ?? each.id);
}

export function refusal(problem: Answers<"/v1/feed">[431]["content"]["application/problem+json"]): string {
  return problem.detail;
}

export function position(answer: Schemas["BatchAnswer"]): number {
  return "error" in answer ? answer.error.status : answer.position;
}

export function entered(event: Schemas["ResultEvent"]): Schemas["Match"][] {
  return "matches" in event ? event.matches : event.added;
}

export function alerts(change: Schemas["ChangeEvent"]): string[] {
  return change.added.filter((match) => match.cause === "new").map((match) => match.text);
}

export function places(event: Schemas["ResultsEvent"]): number[] {
  return event.posts.map((post) => post.lat);
}

export function removed(line: Schemas["FeedLine"]): number | undefined {
  return line.op === "remove" ? line.post : undefined;
}

export function load(cluster: Schemas["Cluster"]): [string, number][] {
  return cluster.nodes.map((node) => [node.name, node.cpu_seconds]);
}
