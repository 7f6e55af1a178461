openapi: 3.1.0
info:
  title: Nearwatch
  version: 0.7.0
  description: Standing k-nearest keyword subscriptions. api.md introduces them, and reference/ explains how they behave.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:7700
    description: A local cluster, which needs no token.

paths:
  /v1/posts:
    post:
      operationId: post
      summary: Add a post
      security: [{ post: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Seen" }
        - { $ref: "#/components/parameters/Fence" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Post" } } }
      responses:
        "201":
          description: Stored.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "200":
          description: Stored before, by an earlier try.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "408": { $ref: "#/components/responses/Stalled" }
        "415": { $ref: "#/components/responses/UnknownCoding" }
        "409": { $ref: "#/components/responses/Conflict" }
        "412": { $ref: "#/components/responses/Late" }
        "428": { $ref: "#/components/responses/Undated" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/posts/{id}:
    put:
      operationId: put
      summary: Add or replace the post with an id
      security: [{ post: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/Seen" }
        - { $ref: "#/components/parameters/Fence" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Put" } } }
      responses:
        "201":
          description: Stored. No post had the id.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "200":
          description: It replaced a post, equals the live one, or was stored by an earlier try.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "408": { $ref: "#/components/responses/Stalled" }
        "415": { $ref: "#/components/responses/UnknownCoding" }
        "409": { $ref: "#/components/responses/Conflict" }
        "412": { $ref: "#/components/responses/Late" }
        "428": { $ref: "#/components/responses/Undated" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
    delete:
      operationId: withdraw
      summary: Withdraw the post with an id
      security: [{ post: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { name: key, in: query, description: Makes a retry safe., schema: { $ref: "#/components/schemas/Name" } }
        - { $ref: "#/components/parameters/Seen" }
        - { $ref: "#/components/parameters/Fence" }
      responses:
        "200":
          description: As of the position, no post with the id is live.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "412": { $ref: "#/components/responses/Late" }
        "428": { $ref: "#/components/responses/Undated" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
    get:
      operationId: livePost
      summary: Read the live post with an id
      security: [{ post: [] }, { subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/MinPosition" }
        - { name: id, in: query, description: In place of the id in the path., schema: { type: string } }
      responses:
        "200":
          description: The post.
          content: { application/json: { schema: { $ref: "#/components/schemas/LivePost" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/sources/{name}:
    get:
      operationId: source
      summary: Read a source's epoch
      security: [{ post: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Source" }
        - { name: run, in: query, description: The run of an earlier read., schema: { $ref: "#/components/schemas/Run" } }
      responses:
        "200":
          description: The lowest position that a fence of this source may have, and the feed's end.
          content: { application/json: { schema: { $ref: "#/components/schemas/Epoch" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/sources/{name}/claim:
    post:
      operationId: claim
      summary: End a source's earlier writers
      description: A subscribe token may claim only a source whose name begins with "client:".
      security: [{ post: [] }, { subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Source" }
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/Claim" } } }
      responses:
        "200":
          description: From now on, no write is stored whose fence has this source and a lower position.
          content: { application/json: { schema: { $ref: "#/components/schemas/Epoch" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "408": { $ref: "#/components/responses/Stalled" }
        "415": { $ref: "#/components/responses/UnknownCoding" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/subscriptions:
    get:
      operationId: listSubscriptions
      summary: List subscriptions, oldest first
      description: It needs a store. Without an owner it lists all, and needs the operator's token.
      security: [{ list: [] }, { operate: [] }]
      parameters:
        - { name: owner, in: query, schema: { $ref: "#/components/schemas/Name" } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
        - { name: cursor, in: query, description: That of the page before., schema: { type: string } }
      responses:
        "200":
          description: A page. The last has no cursor, and any may have fewer than the limit.
          content: { application/json: { schema: { $ref: "#/components/schemas/Listing" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
    post:
      operationId: subscribe
      summary: Subscribe
      description: The Location header has the path of the result.
      security: [{ subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Seen" }
        - { $ref: "#/components/parameters/Fence" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Subscription" } } }
      responses:
        "201":
          description: Stored.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "200":
          description: Stored before, by an earlier try.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "408": { $ref: "#/components/responses/Stalled" }
        "415": { $ref: "#/components/responses/UnknownCoding" }
        "409": { $ref: "#/components/responses/Conflict" }
        "412": { $ref: "#/components/responses/Late" }
        "428": { $ref: "#/components/responses/Undated" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/subscriptions/{id}:
    get:
      operationId: read
      summary: Read a result
      security: [{ subscribe: [] }, { read: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/MinPosition" }
        - { $ref: "#/components/parameters/Run" }
      responses:
        "200":
          description: The exact result as of its position.
          content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
    put:
      operationId: resubscribe
      summary: Put another search in a subscription's place
      description: A field that is left out is gone, except for owner. Another owner gets 409. It needs a store.
      security: [{ subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/Seen" }
        - { $ref: "#/components/parameters/Fence" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Resubscription" } } }
      responses:
        "200":
          description: The new search holds from this position on.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "408": { $ref: "#/components/responses/Stalled" }
        "409": { $ref: "#/components/responses/Conflict" }
        "410": { $ref: "#/components/responses/Gone" }
        "412": { $ref: "#/components/responses/Late" }
        "415": { $ref: "#/components/responses/UnknownCoding" }
        "428": { $ref: "#/components/responses/Undated" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
    delete:
      operationId: unsubscribe
      summary: Unsubscribe
      security: [{ subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
      responses:
        "200":
          description: Ended, now or before. A repeat gets a later position.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receipt" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/subscriptions/{id}/events:
    get:
      operationId: events
      summary: Watch one subscription
      security: [{ subscribe: [] }, { read: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/MinPosition" }
        - { $ref: "#/components/parameters/Run" }
        - { $ref: "#/components/parameters/ProgressMs" }
        - { $ref: "#/components/parameters/LastEventId" }
        - { $ref: "#/components/parameters/LastEventIdInQuery" }
      responses:
        "200":
          description: Events named result, progress and end; see the schemas of those names. A gateway that cannot start the stream just now sends only a retry field.
          content: { text/event-stream: { schema: { type: string } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        default: { $ref: "#/components/responses/Other" }
  /v1/subscriptions/{id}/explain:
    get:
      operationId: explain
      summary: Say why a live post is or is not a match
      security: [{ subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { name: post, in: query, required: true, description: The post's id., schema: { type: string } }
      responses:
        "200":
          description: As of its position.
          content: { application/json: { schema: { $ref: "#/components/schemas/Explanation" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        "410": { $ref: "#/components/responses/Gone" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/tokens:
    post:
      operationId: sharedToken
      summary: Get one read token for several subscriptions
      security: [{ subscribe: [] }, { operate: [] }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/TokenRequest" } } }
      responses:
        "200":
          description: The token.
          content: { application/json: { schema: { $ref: "#/components/schemas/ReadToken" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "408": { $ref: "#/components/responses/Stalled" }
        "409": { $ref: "#/components/responses/Conflict" }
        "415": { $ref: "#/components/responses/UnknownCoding" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/events:
    get:
      operationId: sharedEvents
      summary: Watch all the subscriptions of a read token from /v1/tokens
      security: [{ subscribe: [] }, { read: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/MinPosition" }
        - { $ref: "#/components/parameters/Run" }
        - { $ref: "#/components/parameters/ProgressMs" }
        - { $ref: "#/components/parameters/LastEventId" }
        - { $ref: "#/components/parameters/LastEventIdInQuery" }
      responses:
        "200":
          description: Events as for one subscription.
          content: { text/event-stream: { schema: { type: string } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        default: { $ref: "#/components/responses/Other" }
  /v1/subscriptions/{id}/token:
    post:
      operationId: readToken
      summary: Get a read token for one subscription
      security: [{ subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Id" }
        - { $ref: "#/components/parameters/Ttl" }
      responses:
        "200":
          description: The token.
          content: { application/json: { schema: { $ref: "#/components/schemas/ReadToken" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/batch:
    post:
      operationId: batch
      summary: Make up to 10,000 writes
      description: The schemas describe one line. Each line needs the token of its own kind. Blank lines, CRLF and a byte-order mark are accepted.
      security: [{ post: [] }, { subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Seen" }
        - { $ref: "#/components/parameters/Fence" }
      requestBody:
        required: true
        content: { application/x-ndjson: { schema: { $ref: "#/components/schemas/BatchLine" } } }
      responses:
        "200":
          description: One line for each line that was not blank, in order.
          content: { application/x-ndjson: { schema: { $ref: "#/components/schemas/BatchAnswer" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "408": { $ref: "#/components/responses/Stalled" }
        "415": { $ref: "#/components/responses/UnknownCoding" }
        "412": { $ref: "#/components/responses/Late" }
        "428": { $ref: "#/components/responses/Undated" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/watch:
    post:
      operationId: watch
      summary: Watch many subscriptions
      description: |
        A body that is too long for a proxy can be cut, at any bytes, into pieces of at most 1 MiB. Send each with
        `upload`, `piece` and `pieces`. The piece that completes the body is answered with the stream, and any other
        with 202, the pieces that this gateway lacks, and a name that is new at each of its starts.

        Behind a balancer, go on with a piece from the shortest such list, also after a 429, until one gateway has
        them all. If one gateway answers twice with no shorter list in between, go on with its list, since the one
        that was ahead may be gone. A refusal with the header Nearwatch-Whole is for the whole watch: wait, and begin
        again under the same name.

        A gateway keeps an unfinished body for 2 minutes after its latest piece, in half of its room for requests.
        Past that, a new body takes the place of one that has rested for 5 s, or gets 429. The next piece of a body
        that has lost its place gets 429 with Nearwatch-Whole. Bodies that then begin again keep their place, in up to
        half of that space, so slow senders get through in turn.
      security: [{ subscribe: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/ProgressMs" }
        - { $ref: "#/components/parameters/LastEventId" }
        - { $ref: "#/components/parameters/LastEventIdInQuery" }
        - { name: upload, in: query, description: A random name for a body that comes in pieces., schema: { type: string, minLength: 1, maxLength: 128 } }
        - { name: piece, in: query, description: Which piece this request has., schema: { type: integer, minimum: 0, maximum: 7 } }
        - { name: pieces, in: query, description: How many pieces the body has., schema: { type: integer, minimum: 1, maximum: 8 } }
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Watch" } }
          application/octet-stream: { schema: { type: string, description: A piece of that JSON. } }
      responses:
        "200":
          description: Events named result, results, progress and end; see the schemas of those names.
          content: { text/event-stream: { schema: { type: string } } }
        "202":
          description: The pieces that this gateway still lacks.
          content:
            application/json:
              schema: { type: object, required: [lacks, gateway], additionalProperties: false, properties: { lacks: { type: array, items: { type: integer } }, gateway: { type: string } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "408": { $ref: "#/components/responses/Stalled" }
        "415": { $ref: "#/components/responses/UnknownCoding" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/changes:
    get:
      operationId: changes
      summary: Follow the changes of all subscriptions
      security: [{ changes: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/ChangesAfter" }
        - { $ref: "#/components/parameters/Run" }
        - { $ref: "#/components/parameters/Part" }
        - { $ref: "#/components/parameters/EveryMs" }
        - { $ref: "#/components/parameters/Bookmark" }
        - { $ref: "#/components/parameters/BookmarkInQuery" }
      responses:
        "200":
          description: Events named change and progress; see the schemas ChangeEvent and ProgressEvent. A request with Last-Event-ID, or that accepts only text/event-stream, also gets an id of the form POSITION.RUN after each event, and a retry line in place of 429 or 503. The header Nearwatch-After says where the stream begins.
          content: { text/event-stream: { schema: { type: string } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/alerts:
    get:
      operationId: alerts
      summary: Follow the alerts of all searches
      description: It needs a store.
      security: [{ changes: [] }, { operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/ChangesAfter" }
        - { $ref: "#/components/parameters/Run" }
        - { $ref: "#/components/parameters/Part" }
        - { $ref: "#/components/parameters/Bookmark" }
        - { $ref: "#/components/parameters/BookmarkInQuery" }
      responses:
        "200":
          description: Events named alerts and progress; see the schemas AlertsEvent and ProgressEvent. An EventSource and the header Nearwatch-After are as for /v1/changes.
          content: { text/event-stream: { schema: { type: string } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "410": { $ref: "#/components/responses/Gone" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/feed:
    get:
      operationId: feed
      summary: Read the feed
      security: [{ operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/After" }
        - { $ref: "#/components/parameters/Run" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One line for each write. Go on from the last one. A page may be short; only an empty one is the end, and has the header Nearwatch-After to go on from.
          content: { application/x-ndjson: { schema: { $ref: "#/components/schemas/FeedLine" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "410": { $ref: "#/components/responses/Gone" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/cluster:
    get:
      operationId: cluster
      summary: Health and figures of every node
      security: [{ operate: [] }]
      responses:
        "200":
          description: The cluster.
          content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        default: { $ref: "#/components/responses/Other" }
  /v1/plan:
    get:
      operationId: plan
      summary: The groups and who holds them
      security: [{ operate: [] }]
      responses:
        "200":
          description: The plan.
          content: { application/json: { schema: { $ref: "#/components/schemas/Plan" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        default: { $ref: "#/components/responses/Other" }
  /v1/cluster/finalize:
    post:
      operationId: finalizeUpgrade
      summary: End an upgrade, after which no node can go back
      description: It answers 409 unless every node is up and knows the new format level. With no upgrade to end, it changes nothing.
      security: [{ operate: [] }]
      responses:
        "200":
          description: The cluster is at this format level.
          content:
            application/json:
              schema:
                type: object
                required: [position, format_level]
                additionalProperties: false
                properties:
                  position: { $ref: "#/components/schemas/Position" }
                  format_level: { type: integer }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/cluster/dismiss-loss:
    post:
      operationId: dismissLoss
      summary: End the report of a lost history, until a client proves one again
      security: [{ operate: [] }]
      responses:
        "200":
          description: The change is in the feed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/planner/pause:
    post:
      operationId: pausePlanner
      summary: Stop tuning; repairs go on
      security: [{ operate: [] }]
      responses:
        "200":
          description: The change is in the feed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/planner/resume:
    post:
      operationId: resumePlanner
      summary: Tune again
      security: [{ operate: [] }]
      responses:
        "200":
          description: The change is in the feed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/nodes/{name}/drain:
    post:
      operationId: drain
      summary: Move a node's work elsewhere
      security: [{ operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Name" }
      responses:
        "200":
          description: The change is in the feed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/nodes/{name}/undrain:
    post:
      operationId: undrain
      summary: Give a node work again
      security: [{ operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Name" }
      responses:
        "200":
          description: The change is in the feed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/nodes/{name}/release:
    post:
      operationId: release
      summary: Go on without the copies of a stopped matcher or store node, so that the log can trim its feed
      description: It answers 409 if the node is up, or one of its groups or shards has no live copy.
      security: [{ operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Name" }
      responses:
        "200":
          description: The change is in the feed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/nodes/{name}:
    delete:
      operationId: forget
      summary: Forget a stopped node that holds nothing
      description: A log node cannot be forgotten.
      security: [{ operate: [] }]
      parameters:
        - { $ref: "#/components/parameters/Name" }
      responses:
        "200":
          description: The change is in the feed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Change" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /v1/groups/{groups}/give-up:
    post:
      operationId: giveUp
      summary: End for good what cannot be rescued of lost groups, so that their areas work again
      description: It gives up all the groups or none, and answers 409 unless each of them is lost, or needs posts that no node has.
      security: [{ operate: [] }]
      parameters:
        - name: groups
          in: path
          required: true
          description: Group ids with commas between them, or `lost` for all that are lost.
          schema: { type: string, pattern: "^(lost|[0-9]+(,[0-9]+)*)$" }
      responses:
        "200":
          description: The change is in the feed.
          content:
            application/json:
              schema:
                type: object
                required: [position, groups]
                additionalProperties: false
                properties:
                  position: { $ref: "#/components/schemas/Position" }
                  groups: { type: array, items: { type: integer } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics
      security: [{ scrape: [] }, { operate: [] }]
      responses:
        "200":
          description: This gateway's metrics and every node's figures.
          content: { text/plain: { schema: { type: string } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/NoCredential" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Busy" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        default: { $ref: "#/components/responses/Other" }
  /healthz:
    get:
      operationId: health
      summary: The process lives
      security: []
      responses:
        "200":
          description: Alive. The Nearwatch-Time header has the time in epoch milliseconds, by the gateway's clock unless that is over 1 s from most hosts'.
          content: { text/plain: { schema: { type: string } } }
        "403": { $ref: "#/components/responses/Forbidden" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        default: { $ref: "#/components/responses/Other" }
  /readyz:
    get:
      operationId: ready
      summary: The gateway can serve
      security: []
      responses:
        "200":
          description: Ready.
          content: { text/plain: { schema: { type: string } } }
        "403": { $ref: "#/components/responses/Forbidden" }
        "431": { $ref: "#/components/responses/LongHeaders" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Other" }

webhooks:
  alerts:
    post:
      operationId: forwardedAlerts
      summary: What nearwatch forward posts to your site
      description: It is signed as Standard Webhooks says. An alert may come again, in another message.
      security: []
      parameters:
        - { name: webhook-id, in: header, required: true, schema: { type: string } }
        - { name: webhook-timestamp, in: header, required: true, schema: { type: integer } }
        - { name: webhook-signature, in: header, required: true, schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [events]
              properties:
                events: { type: array, minItems: 1, maxItems: 500, items: { $ref: "#/components/schemas/AlertsEvent" } }
      responses:
        2XX: { description: All of them have been taken. }
        "413": { description: They are sent again in shorter bodies. }
        default: { description: It is sent again after a pause. }

components:
  securitySchemes:
    post: { type: http, scheme: bearer, description: A line of post.tokens. }
    subscribe: { type: http, scheme: bearer, description: A line of subscribe.tokens. }
    list: { type: http, scheme: bearer, description: A line of list.tokens. }
    changes: { type: http, scheme: bearer, description: A line of changes.tokens. }
    scrape: { type: http, scheme: bearer, description: A line of scrape.tokens. }
    operate: { type: http, scheme: bearer, description: A line of operate.tokens. }
    read: { type: apiKey, in: query, name: token, description: Expires and shows one subscription. }

  parameters:
    Id: { name: id, in: path, required: true, schema: { type: string } }
    Name: { name: name, in: path, required: true, schema: { type: string } }
    MinPosition:
      name: min_position
      in: query
      description: Settle for this position or any later one, instead of the newest.
      schema: { $ref: "#/components/schemas/Position" }
    Run: { name: run, in: query, description: The run that came with the position., schema: { $ref: "#/components/schemas/Run" } }
    LastEventId:
      name: Last-Event-ID
      in: header
      description: Like min_position, and the later of the two counts.
      schema: { $ref: "#/components/schemas/Position" }
    Seen:
      name: Nearwatch-Seen
      in: header
      description: A position that the feed had reached before the first try that may have been stored, or 0. Every write but an unsubscribe needs it, except on a trial cluster.
      schema: { $ref: "#/components/schemas/Position" }
    Fence:
      name: Nearwatch-Fence
      in: header
      description: Refuses the request's new writes if the source was claimed after the position.
      schema: { $ref: "#/components/schemas/Fence" }
    Source: { name: name, in: path, required: true, schema: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$" } }
    LastEventIdInQuery:
      name: lastEventId
      in: query
      description: The same as the header, for polyfills of EventSource. An empty value counts as none.
      schema: { $ref: "#/components/schemas/Position" }
    Bookmark:
      name: Last-Event-ID
      in: header
      description: A position, or POSITION.RUN. It takes the place of after, and of run if it has one.
      schema: { type: string, pattern: "^([0-9]+([.]r[A-Za-z0-9_-]{43})?)?$" }
    BookmarkInQuery:
      name: lastEventId
      in: query
      description: The same as the header, for polyfills of EventSource. An empty value counts as none.
      schema: { type: string, pattern: "^([0-9]+([.]r[A-Za-z0-9_-]{43})?)?$" }
    ProgressMs:
      name: progress_ms
      in: query
      description: Time between progress events, never under 50. The default is 1000 for one subscription and 50 for a watch.
      schema: { type: integer, minimum: 0, maximum: 3600000 }
    Ttl: { name: ttl_s, in: query, schema: { type: integer, minimum: 1, maximum: 604800, default: 3600 } }
    After: { name: after, in: query, schema: { $ref: "#/components/schemas/Position" } }
    ChangesAfter:
      name: after
      in: query
      description: The position of the last progress that was stored. The default is the present. A last event id takes its place.
      schema: { $ref: "#/components/schemas/Position" }
    Part:
      name: part
      in: query
      description: I/N is part I, from 0, of N. N is at most 65536.
      schema: { type: string, pattern: "^[0-9]+/[0-9]+$", default: 0/1 }
    EveryMs:
      name: every_ms
      in: query
      description: Changes within this time may be merged.
      schema: { type: integer, minimum: 0, maximum: 3600000, default: 1000 }
    Limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000000, default: 1000 } }

  responses:
    Invalid:
      description: A field, a query value or a size breaks a rule. Nothing was stored.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    NoCredential:
      description: No token, or one that is not accepted.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Forbidden:
      description: The wrong kind of token, or a foreign origin or host name.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    NotFound:
      description: No such subscription was ever issued, no such post is live, or there is no such node.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Conflict:
      description: The id or key was used with other content, the write is fenced, the cluster has no store or is not finalized, or the node cannot be forgotten yet.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Late:
      description: The feed is far past Nearwatch-Seen. Nothing was stored.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Undated:
      description: Nearwatch-Seen is missing, or a put or withdrawal with no key could be a late repeat. Nothing was changed.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Gone:
      description: Unsubscribed, expired, given up as lost, or older than the retained feed.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Stalled:
      description: The body stalled for 15 s. Nothing was stored.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    TooLarge:
      description: More than 10,000 lines or 16 MiB. Nothing was stored.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    UnknownCoding:
      description: Content-Encoding is neither gzip nor left out. Nothing was stored.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    LongHeaders:
      description: The headers are over 32 KiB.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Other:
      description: Another refusal, such as 414 for a URL over 4 KiB, or 417, 501 or 505 for HTTP that the gateway does not speak.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Busy:
      description: Full. Nothing was stored. See Retry-After.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    Unavailable:
      description: Not possible just now. A write may or may not have been stored. See Retry-After.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }

  schemas:
    Position: { type: integer, format: int64, minimum: 0, maximum: 9007199254740991 }
    Lat: { type: number, minimum: -90, maximum: 90 }
    Lon: { type: number, minimum: -180, maximum: 180 }
    K: { type: integer, minimum: 1, maximum: 20 }
    Name: { type: string, minLength: 1, maxLength: 128, description: At most 128 bytes of UTF-8. }
    Fence: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}@[0-9]{1,16}$", description: A source and a position. }
    Strings: { type: array, items: { type: string } }
    Expiry: { type: string, format: date-time, description: When the post leaves, or the subscription ends. It needs a store. }
    LifeEnd: { type: string, format: date-time, description: "When `post_lifetime_seconds` removes the post. An equal put renews it." }
    Value: { type: [number, boolean, string], description: A string has at most 128 bytes. }
    Values: { type: array, minItems: 1, maxItems: 200, items: { oneOf: [{ $ref: "#/components/schemas/Value" }, { type: "null" }] } }
    Attributes:
      type: object
      maxProperties: 32
      additionalProperties: { oneOf: [{ $ref: "#/components/schemas/Value" }, { type: array, minItems: 1, maxItems: 32, items: { type: [number, string] } }] }
    Range:
      description: An end that is left out is open, so one with neither takes any number.
      type: object
      additionalProperties: false
      properties: { min: { type: [number, "null"] }, max: { type: [number, "null"] } }
    Where:
      type: object
      maxProperties: 16
      additionalProperties:
        oneOf:
          - { $ref: "#/components/schemas/Value" }
          - { type: "null" }
          - { $ref: "#/components/schemas/Values" }
          - { $ref: "#/components/schemas/Range" }
          - { description: The attribute is a list that has each of these., type: object, additionalProperties: false, required: [all], properties: { all: { $ref: "#/components/schemas/Values" } } }
          - { description: "The attribute is absent, or has none of these.", type: object, additionalProperties: false, required: [not], properties: { not: { $ref: "#/components/schemas/Values" } } }
    Rings:
      description: "A polygon's rings, each of at least three distinct points. A point is [lon, lat], and a height after them plays no part."
      type: array
      minItems: 1
      items: { type: array, minItems: 3, items: { type: array, minItems: 2, maxItems: 3, items: { type: number } } }
    Area:
      description: A GeoJSON Polygon or MultiPolygon of up to 500 points in all, or a box. It needs a store.
      oneOf:
        - type: object
          required: [type, coordinates]
          properties: { type: { const: Polygon }, coordinates: { $ref: "#/components/schemas/Rings" }, bbox: { type: array, items: { type: number } } }
        - type: object
          required: [type, coordinates]
          properties: { type: { const: MultiPolygon }, coordinates: { type: array, minItems: 1, items: { $ref: "#/components/schemas/Rings" } }, bbox: { type: array, items: { type: number } } }
        - type: object
          additionalProperties: false
          required: [bbox]
          properties: { bbox: { description: "West, south, east and north. It crosses the antimeridian if west is greater than east.", type: array, minItems: 4, maxItems: 4, items: { type: number } } }
    Feature:
      description: It stands for its geometry, which is all that a read shows.
      type: object
      required: [type, geometry]
      properties: { type: { const: Feature }, geometry: { $ref: "#/components/schemas/Area" } }
    Language:
      description: Each word of `keywords`, `all` and `none` also finds its singular and plural.
      type: string
      enum: [de, en, es, fr, it, nl, pt]
    Alerting:
      description: Every new match alerts, and so does a fall in the attribute that drop names. It needs a store.
      type: object
      additionalProperties: false
      properties: { drop: { type: [string, "null"], minLength: 1, maxLength: 64 } }
    Keywords: { type: array, maxItems: 5, items: { $ref: "#/components/schemas/OptionalName" } }
    All:
      description: A post must mention each keyword, and one keyword of each list.
      type: array
      maxItems: 8
      items: { oneOf: [{ $ref: "#/components/schemas/OptionalName" }, { type: array, minItems: 1, maxItems: 5, items: { $ref: "#/components/schemas/OptionalName" } }] }
    OptionalName: { type: [string, "null"], minLength: 1, maxLength: 128, description: At most 128 bytes of UTF-8. }

    # What is written. A null is the same as a field that is left out, except in data.
    PostFields:
      description: At most 16 KiB and 32 levels deep. It needs some text, a keyword or an attribute.
      allOf:
        - type: object
          required: [lat, lon]
          properties:
            id: { $ref: "#/components/schemas/OptionalName" }
            lat: { $ref: "#/components/schemas/Lat" }
            lon: { $ref: "#/components/schemas/Lon" }
            text: { type: [string, "null"] }
            keywords: { type: [array, "null"], items: { type: [string, "null"] } }
            data: { description: Any JSON. It is returned but never searched. }
            attributes:
              description: At most 32, apart from those that are null or an empty array, which are absent.
              type: [object, "null"]
              additionalProperties: { oneOf: [{ $ref: "#/components/schemas/Value" }, { type: [array, "null"], maxItems: 32, items: { type: [number, string, "null"] } }] }
            expires_at: { oneOf: [{ $ref: "#/components/schemas/Expiry" }, { type: "null" }] }
        - anyOf:
            - { type: object, required: [text], properties: { text: { type: string, minLength: 1 } } }
            - { type: object, required: [keywords], properties: { keywords: { type: array, contains: { type: string } } } }
            - { type: object, required: [attributes], properties: { attributes: { type: object, minProperties: 1 } } }
    SubscriptionFields:
      description: At most 64 KiB. It needs keywords, or else an all, a where, a within_m or an area that is not empty. It needs k, or else alert.
      type: object
      required: [lat, lon]
      properties:
        key: { $ref: "#/components/schemas/OptionalName" }
        lat: { $ref: "#/components/schemas/Lat" }
        lon: { $ref: "#/components/schemas/Lon" }
        keywords: { type: [array, "null"], minItems: 1, maxItems: 5, items: { $ref: "#/components/schemas/OptionalName" } }
        k: { oneOf: [{ $ref: "#/components/schemas/K" }, { type: "null" }] }
        within_m: { type: [number, "null"], exclusiveMinimum: 0 }
        where: { oneOf: [{ $ref: "#/components/schemas/Where" }, { type: "null" }] }
        area: { oneOf: [{ $ref: "#/components/schemas/Area" }, { $ref: "#/components/schemas/Feature" }, { type: "null" }] }
        all: { oneOf: [{ $ref: "#/components/schemas/All" }, { type: "null" }] }
        none: { oneOf: [{ $ref: "#/components/schemas/Keywords" }, { type: "null" }] }
        language:
          description: A Language, or a tag that begins with one, such as de-DE or pt_BR.
          type: [string, "null"]
          pattern: "^([Dd][Ee]|[Ee][NnSs]|[Ff][Rr]|[Ii][Tt]|[Nn][Ll]|[Pp][Tt])([-_].*)?$"
        existing: { type: [boolean, "null"] }
        alert: { oneOf: [{ $ref: "#/components/schemas/Alerting" }, { type: "null" }] }
        paused: { type: [boolean, "null"] }
        expires_at: { oneOf: [{ $ref: "#/components/schemas/Expiry" }, { type: "null" }] }
        data: { description: "Any JSON of up to 1 KiB. It comes back in reads, lists and alerts." }
        owner: { $ref: "#/components/schemas/OptionalName" }
    Post:
      unevaluatedProperties: false
      allOf: [{ $ref: "#/components/schemas/PostFields" }]
    Put:
      unevaluatedProperties: false
      allOf:
        - { $ref: "#/components/schemas/PostFields" }
        - { type: object, properties: { key: { $ref: "#/components/schemas/OptionalName" } } }
    Subscription:
      unevaluatedProperties: false
      allOf: [{ $ref: "#/components/schemas/SubscriptionFields" }]
    Claim:
      type: object
      additionalProperties: false
      properties:
        key: { $ref: "#/components/schemas/OptionalName" }
        since: { oneOf: [{ $ref: "#/components/schemas/Position" }, { type: "null" }], description: Refuses this claim if the source was claimed after it. }
        age_ms: { type: [integer, "null"], minimum: 0, maximum: 1000000000000, description: How long ago the job began. }
        began_by_ms: { type: [integer, "null"], minimum: 0, description: "A time by which the job had begun, in milliseconds since 1970." }
    Resubscription:
      unevaluatedProperties: false
      allOf:
        - { type: object, properties: { id: { $ref: "#/components/schemas/OptionalName", description: The one in the path. } } }
        - { $ref: "#/components/schemas/SubscriptionFields" }
    BatchLine:
      unevaluatedProperties: false
      properties:
        fence: { oneOf: [{ $ref: "#/components/schemas/Fence" }, { type: "null" }], description: In place of Nearwatch-Fence. }
      oneOf:
        - allOf:
            - { type: object, required: [op], properties: { op: { const: post } } }
            - { $ref: "#/components/schemas/PostFields" }
        - allOf:
            - { type: object, required: [op, id], properties: { op: { enum: [put, check] }, id: { $ref: "#/components/schemas/Name" }, key: { $ref: "#/components/schemas/OptionalName" } } }
            - { $ref: "#/components/schemas/PostFields" }
        - { type: object, required: [op, id], properties: { op: { const: withdraw }, id: { $ref: "#/components/schemas/Name" }, key: { $ref: "#/components/schemas/OptionalName" } } }
        - allOf:
            - { type: object, required: [op], properties: { op: { const: subscribe } } }
            - { $ref: "#/components/schemas/SubscriptionFields" }
        - allOf:
            - { type: object, required: [op, id], properties: { op: { const: resubscribe }, id: { $ref: "#/components/schemas/Name" } } }
            - { $ref: "#/components/schemas/SubscriptionFields" }
        - { type: object, required: [op, id], properties: { op: { const: unsubscribe }, id: { $ref: "#/components/schemas/Name" } } }

    # What is read.
    StoredPostFields:
      type: object
      required: [id, position, lat, lon, text, keywords]
      properties:
        id: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        lat: { $ref: "#/components/schemas/Lat" }
        lon: { $ref: "#/components/schemas/Lon" }
        text: { type: string }
        keywords: { $ref: "#/components/schemas/Strings" }
        data: { description: Absent if the post had none. }
        attributes: { $ref: "#/components/schemas/Attributes" }
        expires_at: { $ref: "#/components/schemas/Expiry" }
    StoredSubscriptionFields:
      type: object
      required: [id, lat, lon]
      properties:
        id: { type: string }
        lat: { $ref: "#/components/schemas/Lat" }
        lon: { $ref: "#/components/schemas/Lon" }
        keywords: { $ref: "#/components/schemas/Strings" }
        k: { $ref: "#/components/schemas/K" }
        within_m: { type: number, exclusiveMinimum: 0 }
        where: { $ref: "#/components/schemas/Where" }
        area: { $ref: "#/components/schemas/Area" }
        all: { $ref: "#/components/schemas/All" }
        none: { $ref: "#/components/schemas/Keywords" }
        language: { $ref: "#/components/schemas/Language" }
        existing: { type: boolean }
        alert: { $ref: "#/components/schemas/Alerting" }
        paused: { type: boolean }
        expires_at: { $ref: "#/components/schemas/Expiry" }
        data: { description: Absent if it had none. }
        owner: { $ref: "#/components/schemas/Name" }
    FeedLine:
      unevaluatedProperties: false
      oneOf:
        - allOf:
            - { type: object, required: [op], properties: { op: { const: post } } }
            - { $ref: "#/components/schemas/StoredPostFields" }
        - allOf:
            - { type: object, required: [op, position], properties: { op: { enum: [subscribe, resubscribe] }, position: { $ref: "#/components/schemas/Position" }, key: { $ref: "#/components/schemas/Name" } } }
            - { $ref: "#/components/schemas/StoredSubscriptionFields" }
        - { type: object, required: [op, id, position], properties: { op: { const: unsubscribe }, id: { type: string }, position: { $ref: "#/components/schemas/Position" }, subscribe: { $ref: "#/components/schemas/Position", description: "Where the subscription was made. Given if `id` is empty, since no store node could read it." }, reason: { const: expired } } }
        - { $ref: "#/components/schemas/Removal" }
    Removal:
      type: object
      required: [op, id, position, post, reason]
      properties:
        op: { const: remove }
        id: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        post: { $ref: "#/components/schemas/Position" }
        reason: { enum: [withdrawn, replaced, expired] }
    Receipt:
      type: object
      required: [id, position]
      additionalProperties: false
      properties:
        id: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        replaced: { $ref: "#/components/schemas/Position", description: "Of a put: the position of the post that it replaced." }
        removed: { type: boolean, description: "Of a withdrawal: whether a post was live." }
        checked: { const: true, description: "Of a check, whose position is 0: a put would break no rule." }
        lifetime_expires_at: { $ref: "#/components/schemas/LifeEnd" }
        duplicate: { const: true }
    Epoch:
      type: object
      required: [source, epoch]
      additionalProperties: false
      properties:
        source: { type: string }
        epoch: { $ref: "#/components/schemas/Position" }
        position: { $ref: "#/components/schemas/Position", description: "Of a read: the feed's end." }
        age_ms: { type: integer, minimum: 0, maximum: 1000000000000, description: "Of a read: no job that has claimed the source began less long ago." }
        began_by_ms: { type: integer, description: "Of a read: what the last claim named, unless a restore or a forced recovery has followed it." }
        earliest_ms: { type: integer, description: "Of a read: the hosts' time is no earlier, in milliseconds since 1970. Absent until enough hosts are heard." }
        latest_ms: { type: integer, description: "Of a read: nor is it later." }
        run: { $ref: "#/components/schemas/Run", description: "Of a read, once the cluster is finalized." }
        since_run: { enum: [same_leader, new_leader, lost], description: "Of a read that names a run: what has happened to the log since." }
        duplicate: { const: true }
    BatchAnswer:
      oneOf:
        - { $ref: "#/components/schemas/Receipt" }
        - { type: object, required: [error], properties: { error: { $ref: "#/components/schemas/Problem" } } }
    Problem:
      type: object
      required: [type, title, status, detail]
      additionalProperties: false
      properties:
        type: { type: string }
        title: { type: string }
        status: { type: integer }
        detail: { type: string }
        position: { $ref: "#/components/schemas/Position", description: "With 412, 428 or fenced: the feed's end." }
        oldest: { $ref: "#/components/schemas/Position", description: "With 410 for alerts: the position after which they can be read." }
        fenced: { type: boolean, description: "With 409: the source may have been claimed after the position given." }
        unfinalized: { type: boolean, description: "With 409: the cluster cannot do this until its upgrade is finalized." }
        singly: { type: boolean, description: "In a line of a batch: the cause of this 429 or 503 does not hold up other writes." }
        full: { type: boolean, description: "In a line of a batch: the log's disks are full, and still take unsubscribes that come by themselves." }
    LivePost:
      unevaluatedProperties: false
      allOf:
        - { $ref: "#/components/schemas/StoredPostFields" }
        - type: object
          properties:
            lifetime_expires_at: { $ref: "#/components/schemas/LifeEnd" }
            renewed_position: { type: integer, format: int64, description: "Where an equal `PUT` last renewed the post, if any has. Of a post that an upgrade has reworded, where it was last put." }
    Match:
      unevaluatedProperties: false
      allOf:
        - { $ref: "#/components/schemas/StoredPostFields" }
        - { type: object, required: [distance_m], properties: { distance_m: { type: number, minimum: 0 } } }
    Matches: { type: array, maxItems: 20, items: { $ref: "#/components/schemas/Match" } }
    AddedMatch:
      unevaluatedProperties: false
      allOf:
        - { $ref: "#/components/schemas/StoredPostFields" }
        - type: object
          required: [distance_m, cause]
          properties:
            distance_m: { type: number, minimum: 0 }
            cause: { type: string, enum: [new, edited, moved_up], description: Why it entered the result. }
    ListedSubscription:
      unevaluatedProperties: false
      allOf:
        - { $ref: "#/components/schemas/StoredSubscriptionFields" }
        - { type: object, required: [since], properties: { since: { $ref: "#/components/schemas/Position" } } }
    Listing:
      type: object
      required: [subscriptions]
      additionalProperties: false
      properties:
        cursor: { type: string }
        subscriptions: { type: array, items: { $ref: "#/components/schemas/ListedSubscription" } }
    Result:
      unevaluatedProperties: false
      allOf:
        - { $ref: "#/components/schemas/StoredSubscriptionFields" }
        - type: object
          required: [position, since, matches]
          properties:
            position: { $ref: "#/components/schemas/Position" }
            since: { $ref: "#/components/schemas/Position" }
            matches: { $ref: "#/components/schemas/Matches" }
    Run:
      type: string
      pattern: "^r[A-Za-z0-9_-]{43}$"
      description: >-
        Says which history a position is of. Answers have it in the header Nearwatch-Run. If a request's history is lost,
        its positions are set aside, and the answer has the header Nearwatch-Afresh.
    Watch:
      type: object
      required: [subscriptions]
      additionalProperties: false
      properties:
        subscriptions: { type: array, minItems: 1, maxItems: 100000, items: { $ref: "#/components/schemas/Name" } }
        min_position: { oneOf: [{ $ref: "#/components/schemas/Position" }, { type: "null" }] }
        run: { oneOf: [{ $ref: "#/components/schemas/Run" }, { type: "null" }] }
        delta: { type: [boolean, "null"], description: "Send order and added in place of matches. It is off unless given." }
        compact: { type: [boolean, "null"], description: "Send results events in place of result events. It is off unless given." }
        known_at:
          oneOf: [{ $ref: "#/components/schemas/Position" }, { type: "null" }]
          description: The client holds each result as of this position or later, and is sent only what has changed since.
    ResultEvent:
      oneOf:
        - type: object
          required: [id, position, matches]
          additionalProperties: false
          properties:
            id: { type: string }
            position: { $ref: "#/components/schemas/Position" }
            matches: { $ref: "#/components/schemas/Matches" }
        - type: object
          required: [id, position, order, added]
          additionalProperties: false
          properties:
            id: { type: string }
            position: { $ref: "#/components/schemas/Position" }
            order: { type: array, items: { $ref: "#/components/schemas/Position" } }
            added: { $ref: "#/components/schemas/Matches" }
    ChangeEvent:
      type: object
      required: [id, position, order, added]
      additionalProperties: false
      properties:
        id: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        order: { type: array, items: { $ref: "#/components/schemas/Position" } }
        added: { type: array, maxItems: 20, items: { $ref: "#/components/schemas/AddedMatch" } }
        owner: { $ref: "#/components/schemas/Name" }
        run: { $ref: "#/components/schemas/Run" }
    ResultsEvent:
      type: object
      required: [position, changes, posts]
      additionalProperties: false
      properties:
        position: { $ref: "#/components/schemas/Position" }
        changes:
          type: array
          items:
            description: A subscription's index and its result's size, then a rank, an index into posts and a distance for each new match.
            type: array
            minItems: 2
            maxItems: 62
            items: { type: number, minimum: 0 }
        posts: { type: array, items: { $ref: "#/components/schemas/LivePost" } }
    AlertsEvent:
      type: object
      required: [post, alerts]
      additionalProperties: false
      properties:
        post: { unevaluatedProperties: false, allOf: [{ $ref: "#/components/schemas/StoredPostFields" }] }
        previous:
          description: The post that it replaced.
          type: object
          required: [position]
          additionalProperties: false
          properties:
            position: { $ref: "#/components/schemas/Position" }
            attributes: { $ref: "#/components/schemas/Attributes" }
        alerts:
          type: array
          minItems: 1
          items:
            type: object
            required: [id, cause, distance_m]
            additionalProperties: false
            properties:
              id: { type: string }
              cause: { enum: [new, entered, drop, unknown] }
              distance_m: { type: number, minimum: 0 }
              owner: { $ref: "#/components/schemas/Name" }
              data: { description: "The search's own, if it has any." }
    ProgressEvent:
      type: object
      required: [position]
      additionalProperties: false
      properties:
        position: { $ref: "#/components/schemas/Position" }
        run: { $ref: "#/components/schemas/Run" }
    EndEvent:
      type: object
      required: [id, position, reason]
      additionalProperties: false
      properties:
        id: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        reason: { enum: [unsubscribed, expired, lost, unknown] }
        detail:
          type: string
          description: With `lost`, it says that the id may have been unsubscribed before the loss.
    Explanation:
      type: object
      required: [id, position, matches, failed, distance_m]
      additionalProperties: false
      properties:
        id: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        matches: { type: boolean }
        failed: { type: array, items: { type: string }, description: "Any of keywords, all, none, where.NAME, area, within_m and since." }
        distance_m: { type: number, minimum: 0 }
        rank: { type: [integer, "null"], minimum: 0, description: "Of a match: its place in the result, or null if k nearer ones keep it out." }
    TokenRequest:
      type: object
      required: [subscriptions]
      additionalProperties: false
      properties:
        subscriptions: { type: array, minItems: 1, maxItems: 50, items: { type: string } }
        ttl_s: { type: [integer, "null"], minimum: 1, maximum: 604800, description: The default is 3600. }
    ReadToken:
      type: object
      required: [token, expires_at]
      additionalProperties: false
      properties:
        token: { type: string }
        expires_at: { type: string, format: date-time }
    Change:
      type: object
      required: [position]
      additionalProperties: false
      properties:
        position: { $ref: "#/components/schemas/Position" }
    Reasons:
      type: array
      description: The latest splits, merges and moves, oldest first.
      items:
        type: object
        required: [position, action, reason]
        properties:
          position: { $ref: "#/components/schemas/Position" }
          time: { type: string, description: "When this gateway heard of it, in UTC. It is absent if that was before the gateway started." }
          action: { type: string }
          reason: { type: string }
    Cluster:
      type: object
      required: [position, healthy, problems, warnings, moves, groups, copies, paused, format_level, upgrading, nodes, events]
      additionalProperties: false
      properties:
        position: { $ref: "#/components/schemas/Position" }
        healthy: { type: boolean }
        lost_groups:
          type: array
          description: The groups that nothing in the cluster can bring back.
          items: { type: integer }
        problems:
          $ref: "#/components/schemas/Strings"
          description: Why it is not healthy, the worst first. The words are for people, and may change.
        warnings:
          $ref: "#/components/schemas/Strings"
          description: Hosts and zones that are single points of failure, and an unfinished upgrade. They do not make it unhealthy.
        moves: { type: integer }
        groups: { type: integer }
        copies: { type: integer }
        paused: { type: boolean }
        format_level: { type: integer, description: The level of the formats that all nodes write. }
        upgrading: { type: boolean, description: "Some node knows a higher level, and the upgrade is not finalized." }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        events: { $ref: "#/components/schemas/Reasons" }
    Node:
      type: object
      description: Each further property is one of the node's figures.
      required: [name, role, up, ready, host, address, position, draining, cpu_seconds]
      additionalProperties: { type: number }
      if: { properties: { role: { const: matcher } } }
      then: { required: [subscriptions, expected_load, posts_received] }
      properties:
        name: { type: string }
        role: { enum: [log, gateway, router, matcher, planner, store] }
        up: { type: boolean }
        ready: { type: boolean }
        host: { type: string }
        zone: { type: string, description: "Absent if the node has none." }
        address: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        draining: { type: boolean }
        version: { type: string, description: "The release that it runs, or last ran. Absent until it has been heard." }
        newest_format_level: { type: integer, description: The highest that this release knows. }
        problems:
          $ref: "#/components/schemas/Strings"
          description: On a node that knows something to be wrong with itself.
        drain_obstacles:
          $ref: "#/components/schemas/Strings"
          description: On a draining node. It is safe to stop once this is empty.
        leader: { type: boolean, description: On log nodes and planners. }
    Plan:
      type: object
      required: [version, position, planner, paused, copies, lanes, groups, events]
      additionalProperties: false
      properties:
        version: { type: integer }
        position: { $ref: "#/components/schemas/Position" }
        planner: { type: string }
        paused: { type: boolean }
        copies: { type: integer }
        lanes: { type: integer }
        groups: { type: array, items: { $ref: "#/components/schemas/Group" } }
        shards:
          type: array
          description: The holders of each shard of the store, if the cluster has one.
          items: { $ref: "#/components/schemas/Strings" }
        events: { $ref: "#/components/schemas/Reasons" }
    Group:
      type: object
      description: Groups share an area if they are in different lanes, or were split by keyword or hash.
      required: [id, lane, born_at, area, keyword_splits, hash_splits, holders]
      additionalProperties: false
      properties:
        id: { type: integer }
        lane: { type: integer, description: "0 at home, and -1 in the annex of past surges." }
        born_at: { $ref: "#/components/schemas/Position" }
        area:
          type: object
          required: [south, west, north, east]
          properties:
            south: { $ref: "#/components/schemas/Lat" }
            west: { $ref: "#/components/schemas/Lon" }
            north: { $ref: "#/components/schemas/Lat" }
            east: { $ref: "#/components/schemas/Lon" }
        keyword_splits: { type: integer }
        hash_splits: { type: integer }
        holders: { $ref: "#/components/schemas/Strings" }
