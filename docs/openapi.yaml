openapi: 3.1.0
info:
  title: Flotilla
  version: 0.6.0
  description: |
    The client port of a Flotilla node. Any node serves any request. As in sqld, the admin API calls
    a database a namespace. docs/api.md explains the error codes and the limits.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:8080
tags:
  - { name: Admin, description: "Databases, tokens and nodes" }
  - { name: Hrana, description: "SQL, in libSQL's client protocol" }
  - { name: Replicas, description: "The sync protocols of Turso and libSQL" }
  - { name: Monitoring, description: "Health, metrics and version" }
security:
  - adminToken: []

paths:
  /v1/namespaces:
    get:
      operationId: listDatabases
      tags: [Admin]
      summary: List databases, sorted by name
      security: &read_only_admin [{ adminToken: [] }, { readOnlyAdminToken: [] }]
      parameters:
        - name: limit
          in: query
          description: The maximum number of databases. Without it, all are returned
          schema: { type: integer, minimum: 1 }
        - name: after
          in: query
          description: Return only databases with a greater name
          schema: { type: string }
        - name: prefix
          in: query
          description: Return only databases whose names start with this text
          schema: { type: string }
        - name: deleted
          in: query
          description: Return the deleted databases that can be undeleted, of which several may have one name
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The databases
          content:
            application/json:
              schema:
                type: object
                required: [namespaces, next]
                properties:
                  namespaces: { type: array, items: { $ref: "#/components/schemas/Namespace" } }
                  next:
                    type: [string, "null"]
                    description: The value of `after` for the next page, or null on the last page
        default: &error { $ref: "#/components/responses/Error" }
  /v1/namespaces/{name}:
    parameters: &name [{ $ref: "#/components/parameters/Name" }]
    get:
      operationId: describeDatabase
      tags: [Admin]
      summary: Get a database's settings and usage
      security: *read_only_admin
      responses: &namespace
        "200": { $ref: "#/components/responses/Namespace" }
        default: *error
    delete:
      operationId: deleteDatabase
      tags: [Admin]
      summary: Delete a database, which invalidates its tokens
      responses: &empty
        "200":
          description: An empty object
          content: { application/json: { schema: { type: object } } }
        default: *error
  /v1/namespaces/{name}/usage:
    parameters: *name
    get:
      operationId: getUsage
      tags: [Admin]
      summary: Get a database's usage, also with one of its own tokens
      security: [{ adminToken: [] }, { readOnlyAdminToken: [] }, { databaseToken: [] }]
      responses:
        "200":
          description: The fields of Namespace from size_bytes to cpu_time_ms, without the restrictions
          content: { application/json: { schema: { type: object } } }
        default: *error
  /v1/namespaces/{name}/create:
    parameters: *name
    post:
      operationId: createDatabase
      tags: [Admin]
      summary: Create an empty database with its settings, and issue a token for it
      requestBody: { $ref: "#/components/requestBodies/Settings" }
      responses:
        "200":
          description: The database, with the token if one was requested
          content:
            application/json:
              schema:
                allOf:
                  - { $ref: "#/components/schemas/Namespace" }
                  - { type: object, properties: { token: { type: string } } }
        default: *error
  /v1/namespaces/{name}/config:
    parameters: *name
    post:
      operationId: configureDatabase
      tags: [Admin]
      summary: Change the given settings
      requestBody: { $ref: "#/components/requestBodies/Configuration" }
      responses: *namespace
  /v1/namespaces/{name}/tokens:
    parameters: *name
    post:
      operationId: createToken
      tags: [Admin]
      summary: Issue a token for one database
      requestBody:
        required: true
        content:
          application/json:
            schema: &token_settings
              type: object
              required: [access]
              additionalProperties: false
              properties:
                access: { enum: [rw, ro] }
                expires_in_seconds:
                  type: [integer, "null"]
                  minimum: 1
                  maximum: 4294967295
                  description: Without it, the token does not expire.
      responses:
        "200":
          description: The token, an Ed25519 JWT
          content:
            application/json:
              schema:
                type: object
                required: [token]
                properties: { token: { type: string } }
        default: *error
  /v1/namespaces/{name}/tokens/revoke:
    parameters: *name
    post:
      operationId: revokeTokens
      tags: [Admin]
      summary: Invalidate all tokens that have been issued for the database
      responses: *namespace
  /v1/namespaces/{name}/import:
    parameters: *name
    post:
      operationId: importDatabase
      tags: [Admin]
      summary: Create a database, atomically, from a SQLite file or a SQL dump
      parameters:
        - name: max_size_bytes
          in: query
          description: The size limit, in bytes or as text such as 2GiB.
          schema: { type: [integer, string], minimum: 65536, maximum: 107374182400 }
        - name: checkpointed
          in: query
          description: Confirms that a file in WAL mode has no commits in a -wal file.
          schema: { type: boolean, default: false }
        - name: replace
          in: query
          description: Restores the existing database from the body, in one commit, and keeps its size limit.
          schema: { type: boolean, default: false }
      requestBody:
        required: true
        content: &database_content
          application/vnd.sqlite3: {}
          application/sql: {}
      responses:
        "200":
          description: The database, with any warnings
          content:
            application/json:
              schema:
                allOf:
                  - { $ref: "#/components/schemas/Namespace" }
                  - { type: object, properties: { warnings: { type: array, items: { type: string } } } }
        default: *error
  /v1/namespaces/{name}/export:
    parameters: *name
    get:
      operationId: exportDatabase
      tags: [Admin]
      summary: Download a consistent state of the database
      security: [{ adminToken: [] }, { databaseToken: [] }]
      parameters:
        - { name: format, in: query, schema: { enum: [sqlite, sql], default: sqlite } }
        - &exportTime
          name: timestamp
          in: query
          description: Export the state at this time. It needs the admin token.
          schema: &timestamp { type: string, format: date-time }
      responses:
        "200":
          description: The database. A later failure closes the connection before the body's end.
          content: *database_content
        default: *error
  /dump:
    get: &dump
      tags: [Hrana]
      summary: Download the database as SQL, as from sqld
      security: [{ adminToken: [] }, { databaseToken: [] }]
      parameters:
        - *exportTime
        - { name: preserve_row_ids, in: query, description: A dump always preserves them., schema: { type: boolean } }
      responses:
        "200":
          description: The dump. A later failure closes the connection before the body's end.
          content: { application/sql: {} }
        default: *error
  /db/{name}/dump: { parameters: *name, get: *dump }
  /v1/namespaces/{name}/fork/{target}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: target, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    post:
      operationId: forkDatabase
      tags: [Admin]
      summary: Create the database target as an independent copy, by default with the same size limit
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                max_size_bytes: { type: [integer, string], minimum: 65536, maximum: 107374182400 }
                timestamp: *timestamp
      responses: *namespace
  /v1/namespaces/{name}/restore:
    parameters: *name
    post:
      operationId: restoreDatabase
      tags: [Admin]
      summary: Replace the content, in one commit, with that at a time, that of another database, or both
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                timestamp: *timestamp
                source: { $ref: "#/components/schemas/Name" }
      responses: *namespace
  /v1/namespaces/{name}/undelete:
    parameters: *name
    post:
      operationId: undeleteDatabase
      tags: [Admin]
      summary: Bring back the last deleted database of the name, or the one with the id
      requestBody:
        content:
          application/json:
            schema: { type: object, properties: { id: { type: string } } }
      responses: *namespace
  /v1/status:
    get:
      operationId: getStatus
      tags: [Admin]
      summary: Get this node's view of the cluster
      security: *read_only_admin
      responses:
        "200":
          description: The members
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: *error
  /v1/top:
    get:
      operationId: measureActivity
      tags: [Admin]
      summary: Observe the cluster for a second, and list its 20 busiest databases
      responses:
        "200":
          description: The databases, the busiest first
          content: { application/json: { schema: { $ref: "#/components/schemas/Activity" } } }
        default: *error
  /v1/namespaces/{name}/cancel:
    parameters: *name
    post:
      operationId: cancelStatements
      tags: [Admin]
      summary: Cancel one running statement of the database, or all
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                statement_id: { type: [integer, "null"], minimum: 0, description: An id of /v1/top }
      responses:
        "200":
          description: The number of cancelled statements
          content:
            application/json:
              schema:
                type: object
                required: [cancelled_count]
                properties: { cancelled_count: { type: integer } }
        default: *error
  /v1/drain:
    post:
      operationId: drainNode
      tags: [Admin]
      summary: Start to drain this node, which then exits, as after SIGTERM
      description: "With `Prefer: wait`, the response follows the moves, and has `remaining_shard_count` if some failed."
      responses: *empty

  /health:
    get:
      operationId: checkHealth
      tags: [Monitoring]
      summary: Check that the node has joined, is not draining, and reaches the store or a peer
      parameters:
        - name: strict
          in: query
          description: Also fail while the node is cut off, or slower at forwarding than its peers
          allowEmptyValue: true
          schema: { type: string, maxLength: 0 }
      security: []
      responses: &text
        "200":
          description: Text
          content: { text/plain: { schema: { type: string } } }
        default: *error
  /metrics:
    get:
      operationId: getMetrics
      tags: [Monitoring]
      summary: Get Prometheus metrics; with --private-metrics, the admin token or the read-only one is required
      security: []
      responses: *text
  /version:
    get:
      operationId: getVersion
      tags: [Monitoring]
      summary: Get the version of the node
      security: []
      responses: *text
  /db/{name}/health:
    parameters: *name
    get: &alias
      tags: [Monitoring]
      summary: The same as without the prefix, for tools that append the path to a database's URL
      security: []
      responses: *text
  /db/{name}/version: { parameters: *name, get: *alias }

  # Without the prefix /db/{name}, the header x-namespace or the host selects the database.
  /v2/pipeline: &pipeline_path
    post: &pipeline
      tags: [Hrana]
      summary: Execute a pipeline of requests on a stream
      security: [{ adminToken: [] }, { databaseToken: [] }]
      parameters: &hrana_headers
        - $ref: "#/components/parameters/Namespace"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, description: Hrana's PipelineReqBody }
            example:
              requests: [{ type: execute, stmt: { sql: SELECT 1 } }, { type: close }]
      responses:
        "200":
          description: Hrana's PipelineRespBody, which also reports the errors of statements
          headers: &owner_header
            Flotilla-Owner:
              description: The URL of the node that serves the database, where known
              schema: { type: string, examples: ["http://10.0.0.1:8080"] }
          content: { application/json: { schema: { type: object } } }
        default: *error
  /v3/pipeline: *pipeline_path
  /db/{name}/v2/pipeline: { parameters: *name, post: *pipeline }
  /db/{name}/v3/pipeline: { parameters: *name, post: *pipeline }
  /v3/cursor:
    post: &cursor
      tags: [Hrana]
      summary: Execute a batch on a stream, and get its result as lines
      security: [{ adminToken: [] }, { databaseToken: [] }]
      parameters: *hrana_headers
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, description: Hrana's CursorReqBody }
            example:
              batch: { steps: [{ stmt: { sql: SELECT 1 } }] }
      responses:
        "200":
          description: Hrana's CursorRespBody, then one CursorEntry per line
          headers: *owner_header
          content: { application/x-ndjson: { schema: { type: string } } }
        default: *error
  /db/{name}/v3/cursor: { parameters: *name, post: *cursor }
  /v1/execute: &stateless_path
    post: &stateless
      tags: [Hrana]
      summary: Execute a statement or a batch on a stream that is then closed
      security: [{ adminToken: [] }, { databaseToken: [] }]
      parameters: *hrana_headers
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, description: "The field stmt or batch, by the path" }
      responses:
        "200":
          description: The field result. A failed statement of /v1/execute has status 400
          headers: *owner_header
          content: { application/json: { schema: { type: object } } }
        default: *error
  /v1/batch: *stateless_path
  /db/{name}/v1/execute: { parameters: *name, post: *stateless }
  /db/{name}/v1/batch: { parameters: *name, post: *stateless }
  /pull-updates:
    post: &pull_updates
      tags: [Replicas]
      summary: Get the pages that have changed since a revision, for Turso's sync client
      security: &any_token [{ adminToken: [] }, { databaseToken: [] }]
      requestBody: { content: { application/protobuf: {} } }
      responses:
        "200": { description: "A header and the pages, each after its length", content: { application/protobuf: {} } }
        default: *error
  /db/{name}/pull-updates: { parameters: *name, post: *pull_updates }
  /info:
    get: &info
      tags: [Replicas]
      summary: Get the generation for a new libSQL replica
      security: *any_token
      responses:
        "200": { description: The field current_generation, content: { application/json: { schema: { type: object } } } }
        default: *error
  /db/{name}/info: { parameters: *name, get: *info }
  /export/{generation}:
    parameters: [&generation { name: generation, in: path, required: true, schema: { type: integer } }]
    get: &replica_file
      tags: [Replicas]
      summary: Get the first file of a libSQL replica
      security: *any_token
      responses:
        "200": { description: A SQLite file, content: { application/octet-stream: {} } }
        default: *error
  /db/{name}/export/{generation}:
    parameters: [{ $ref: "#/components/parameters/Name" }, *generation]
    get: *replica_file
  /sync/{generation}/{start}/{end}:
    parameters:
      - *generation
      - &start { name: start, in: path, required: true, schema: { type: integer, minimum: 1 } }
      - &end { name: end, in: path, required: true, schema: { type: integer } }
    get: &frames
      tags: [Replicas]
      summary: Get one transaction that brings a libSQL replica up to date
      security: *any_token
      responses:
        "200": { description: "WAL frames from start on, regardless of end", content: { application/octet-stream: {} } }
        "400": { description: "There are none, and the field generation has the replica's last one" }
        default: *error
    post: &push
      tags: [Replicas]
      summary: Refuse pushed pages
      security: *any_token
      responses: { "403": *error }
  /db/{name}/sync/{generation}/{start}/{end}:
    parameters: [{ $ref: "#/components/parameters/Name" }, *generation, *start, *end]
    get: *frames
    post: *push
  /v2: &probe_path
    get: &probe
      tags: [Hrana]
      summary: Confirm that this Hrana version is supported
      security: []
      responses:
        "200": { description: The version is supported }
  /v1: *probe_path
  /v3: *probe_path
  /db/{name}/v1: { parameters: *name, get: *probe }
  /db/{name}/v2: { parameters: *name, get: *probe }
  /db/{name}/v3: { parameters: *name, get: *probe }
  /:
    get: &websocket
      tags: [Hrana]
      summary: Upgrade to WebSocket with hrana1, hrana2 or hrana3; the hello message has the token
      security: []
      responses:
        "101": { description: The connection is upgraded }
        default: *error
  /db/{name}: { parameters: *name, get: *websocket }
  /db/{name}/: { parameters: *name, get: *websocket }

components:
  securitySchemes:
    adminToken: { type: http, scheme: bearer, description: The value of FLOTILLA_ADMIN_TOKEN }
    readOnlyAdminToken: { type: http, scheme: bearer, description: The value of FLOTILLA_READ_ONLY_ADMIN_TOKEN }
    databaseToken: { type: http, scheme: bearer, bearerFormat: JWT }
  parameters:
    Name:
      { name: name, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    Namespace:
      name: x-namespace
      in: header
      description: Selects the database, unless the path does.
      schema: { $ref: "#/components/schemas/Name" }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A repeated request that writes returns its first response with status 200, also one with a failed statement.
      schema: { type: string, minLength: 1, maxLength: 128 }
  requestBodies:
    Settings:
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              max_size_bytes: &size
                type: [integer, string, "null"]
                minimum: 65536
                maximum: 107374182400
                description: The size limit, in bytes or as text such as 2GiB. Also named max_db_size.
              max_db_size: *size
              block_reads: &block_reads { type: [boolean, "null"], description: Refuse all SQL requests }
              block_writes: &block_writes { type: [boolean, "null"], description: Refuse commits }
              delete_protection: &delete_protection { type: [boolean, "null"] }
              max_requests_per_second: &max_requests_per_second
                type: [integer, "null"]
                minimum: 0
                maximum: 4294967295
                description: 0 removes the limit
              statement_timeout_ms: &statement_timeout_ms
                type: [integer, "null"]
                minimum: 0
                maximum: 4294967295
                description: 0 restores the node's default
              token: *token_settings
    Configuration:
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              max_size_bytes: *size
              max_db_size: *size
              block_reads: *block_reads
              block_writes: *block_writes
              delete_protection: *delete_protection
              max_requests_per_second: *max_requests_per_second
              statement_timeout_ms: *statement_timeout_ms
  responses:
    Namespace:
      description: The database
      content: { application/json: { schema: { $ref: "#/components/schemas/Namespace" } } }
    Error:
      description: This attempt had no effect, unless the code is OUTCOME_UNKNOWN
      content:
        application/json:
          schema:
            type: object
            required: [code, message, error]
            properties:
              code: { type: string, examples: [AUTH_EXPIRED] }
              message: { type: string }
              error: { type: string, description: Equal to message }
  schemas:
    Name: { type: string, pattern: "^[a-z0-9_-]{1,63}$" }
    Namespace:
      type: object
      required:
        - name
        - id
        - owner
        - created_at_ms
        - last_commit_at_ms
        - size_bytes
        - max_size_bytes
        - block_reads
        - block_writes
        - delete_protection
        - max_requests_per_second
        - statement_timeout_ms
        - commit_count
        - written_bytes
        - rows_read
        - rows_written
        - request_count
        - error_count
        - cpu_time_ms
      properties:
        name: { $ref: "#/components/schemas/Name" }
        id: { type: string, description: "Hexadecimal, and never reused, unlike the name" }
        owner: { type: string, description: The peer address of the node that serves it }
        created_at_ms: { type: integer, description: Unix time }
        last_commit_at_ms: { type: integer, description: Unix time }
        size_bytes: { type: integer }
        max_size_bytes: { type: integer }
        block_reads: { type: boolean }
        block_writes: { type: boolean }
        delete_protection: { type: boolean }
        max_requests_per_second: { type: integer, description: 0 for no limit }
        statement_timeout_ms: { type: integer, description: 0 for the node's default }
        commit_count: { type: integer, description: Requests that have committed changes }
        written_bytes: { type: integer, description: The log bytes of those commits }
        rows_read: { type: integer, description: Including those of failed and rolled-back statements }
        rows_written: { type: integer, description: Likewise }
        request_count: { type: integer }
        error_count: { type: integer, description: Requests with at least one error }
        cpu_time_ms: { type: integer, description: The processor time of its SQL }
        earliest_restorable_at_ms: { type: [integer, "null"], description: "Unix time, or null without a history" }
        deleted_at_ms: { type: [integer, "null"], description: "Unix time, or null unless it is deleted" }
    Activity:
      type: object
      required: [databases, failures, unreachable_member_count]
      properties:
        unreachable_member_count: { type: integer }
        failures:
          type: array
          description: Up to 20 databases with a timeout or a memory failure in the last minute
          items:
            type: object
            required: [name, timeout_count, memory_failure_count]
            properties:
              name: { $ref: "#/components/schemas/Name" }
              timeout_count: { type: integer }
              memory_failure_count: { type: integer }
        databases:
          type: array
          items:
            type: object
            required: [name, busy_ms, statements_per_second, running, slowest]
            properties:
              name: { $ref: "#/components/schemas/Name" }
              busy_ms: { type: number, description: The total time of its statements in that second }
              statements_per_second: { type: integer }
              running: { type: array, items: { $ref: "#/components/schemas/StatementActivity" } }
              slowest: { oneOf: [{ $ref: "#/components/schemas/StatementActivity" }, { type: "null" }] }
    StatementActivity:
      type: object
      required: [id, duration_ms, sql]
      properties:
        id: { type: integer }
        duration_ms: { type: number }
        sql: { type: string, description: "The first 200 bytes, without comments, and with ? for numbers and single-quoted literals" }
    Status:
      type: object
      required: [incarnation, shard_count, members]
      properties:
        incarnation: { type: string, description: That of the node that answers }
        public_url: { type: string, description: "Its `--public-url`, if it has one" }
        shard_count: { type: integer }
        members:
          type: array
          items:
            type: object
            required:
              [incarnation, peer_address, url, version, health, shard_count, requests_per_second]
            properties:
              incarnation: { type: string }
              peer_address: { type: string }
              url: { type: [string, "null"], description: The URL of its client port }
              version: { type: [string, "null"] }
              health:
                enum: [ready, not_ready, unreachable]
                description: What its /health says, unless it does not reply within 1 s
              warnings:
                type: array
                items: { type: string }
                description: Names such as slow_node, which operations.md lists
              shard_count: { type: integer }
              requests_per_second: { type: integer, description: Those that it executes as owner }
