openapi: 3.1.0
info:
  title: Tidewater
  version: 0.5.0
  description: >-
    Any node serves every route. docs/http-api.md gives the rules for routing, retries, streams and checkpoints. The
    routes under /iceberg follow the Iceberg REST catalog's own specification.
security: [{}, {token: []}]
paths:
  /v1/calls:
    post:
      operationId: call
      summary: Sends steps of the protocol, each safe to repeat. The status is 200 even when some fail.
      parameters:
        - {name: Tidewater-Routing, in: header, schema: {enum: [direct]}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Request'}}
          application/cbor: {schema: {$ref: '#/components/schemas/Request'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Response'}}
            application/cbor: {schema: {$ref: '#/components/schemas/Response'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/connect:
    get:
      operationId: connect
      summary: Becomes a WebSocket that carries calls, each with a reply of its own. See docs/connection.md.
      parameters:
        - {name: encoding, in: query, schema: {enum: [cbor, json]}}
        - {name: Tidewater-Protocol, in: header, description: The newest version that the client speaks. Send 2., schema: {type: integer, minimum: 1}}
        - {name: Tidewater-Routing, in: header, schema: {enum: [direct]}}
      responses:
        '101': {description: The connection is a WebSocket}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables:
    get:
      operationId: listTables
      summary: Lists tables in order.
      parameters:
        - {name: namespace, in: query, schema: {type: string}}
        - {name: containing, in: query, schema: {type: string}}
        - {name: after, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, format: int32}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Page'}}
        default: {$ref: '#/components/responses/Failure'}
    post:
      operationId: createTable
      summary: Creates a table.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/NewTable'}}
      responses:
        '201':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/TableReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}:
    parameters: [{$ref: '#/components/parameters/table'}]
    get:
      operationId: describeTable
      summary: Gives a table's definition and base table.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/TableReply'}}
        default: {$ref: '#/components/responses/Failure'}
    patch:
      operationId: alterTable
      summary: Changes one of a table's columns or rules.
      parameters: [{$ref: '#/components/parameters/revision'}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Change'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/TableReply'}}
        default: {$ref: '#/components/responses/Failure'}
    delete:
      operationId: dropTable
      summary: Drops a table.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/DoneReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/rows:
    parameters: [{$ref: '#/components/parameters/table'}]
    post:
      operationId: postRows
      summary: Stores the body's rows, all or none. With an Idempotency-Key it is safe to send again, to any node.
      description: Needs the write role. The body may be compressed with gzip or zstd, and may have 64 MiB once inflated. One of another type is read as JSON.
      parameters:
        - name: Idempotency-Key
          in: header
          description: The table remembers it for key-retention, an hour by default. Other rows under it are refused as key_reused.
          schema: {type: string, minLength: 1, maxLength: 255}
        - {name: Content-Encoding, in: header, schema: {enum: [gzip, identity]}}
        - {name: skip_lines, in: query, description: CSV. The lines above the header., schema: {type: integer}}
        - {name: encoding, in: query, description: "CSV. By default the Content-Type's charset, or UTF-8.", schema: {type: string}}
        - {name: date_order, in: query, description: CSV. For dates such as 01/02/2024., schema: {enum: [dmy, mdy]}}
        - {name: decimal_mark, in: query, description: CSV., schema: {enum: [comma, point]}}
        - {name: quoting, in: query, description: CSV. How a value holds a separator or a line break., schema: {enum: [csv, none, backslash, escaped]}}
        - {name: header, in: query, description: CSV. Whether the first line names the columns., schema: {type: boolean}}
        - {name: separator, in: query, description: CSV., schema: {enum: [comma, semicolon, tab, bar]}}
        - {name: "null", in: query, description: CSV. An unquoted value that is null in every column., schema: {type: string}}
        - {name: keep_empty_rows, in: query, description: CSV. Stores a row of empty cells as nulls., schema: {type: boolean}}
        - {name: epoch_unit, in: query, description: CSV and JSON. For times that are numbers., schema: {enum: [s, ms, us, ns]}}
        - {name: binary, in: query, description: CSV and JSON. How binary columns are spelt., schema: {enum: [base64, hex]}}
        - {name: index, in: query, description: "JSON. The column for the index of a pandas frame, or drop.", schema: {type: string}}
        - {name: cut_nanoseconds, in: query, description: Cuts times to microseconds instead of refusing finer ones., schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/jsonl: {}
          application/json: {}
          text/csv: {}
          text/tab-separated-values: {}
          application/vnd.apache.arrow.stream: {}
          application/vnd.apache.arrow.file: {}
      responses:
        '200':
          description: The rows are durable, by this request or an earlier one with its key.
          content:
            application/json:
              schema:
                type: object
                required: [rows]
                properties:
                  rows: {type: integer, format: int64}
                  notes: {type: array, items: {type: string}, description: What was left out of the body.}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/streams:
    parameters: [{$ref: '#/components/parameters/table'}]
    get:
      operationId: listStreams
      summary: Lists a table's streams.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/StreamsReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/streams/{stream}:
    parameters: [{$ref: '#/components/parameters/table'}, {$ref: '#/components/parameters/stream'}]
    delete:
      operationId: deleteStream
      summary: Forgets a stream's offset and cursor. Its rows stay.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/DoneReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/streams/{stream}/open:
    parameters: [{$ref: '#/components/parameters/table'}, {$ref: '#/components/parameters/stream'}]
    post:
      operationId: openStream
      summary: Opens a stream, and fences its previous writer.
      parameters:
        - {name: epoch, in: query, schema: {type: integer, format: int64}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Handle'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/streams/{stream}/append:
    parameters: [{$ref: '#/components/parameters/table'}, {$ref: '#/components/parameters/stream'}]
    post:
      operationId: append
      summary: Appends one atomic batch. Safe to send again unchanged.
      parameters:
        - {name: handle, in: query, required: true, schema: {type: string}}
        - {name: offset, in: query, required: true, schema: {type: integer, format: int64}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: sequence, in: query, schema: {type: integer, format: int64}}
        - {name: cut_nanoseconds, in: query, description: Cuts times to microseconds instead of refusing finer ones., schema: {type: boolean}}
        - {name: binary, in: query, description: JSON. How binary columns are spelt., schema: {enum: [base64, hex]}}
        - {name: epoch_unit, in: query, description: JSON. For times that are numbers., schema: {enum: [s, ms, us, ns]}}
      requestBody:
        content:
          application/jsonl: {}
          application/vnd.apache.arrow.stream: {}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/AppendedReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/transactions:
    parameters: [{$ref: '#/components/parameters/table'}]
    get:
      operationId: listTransactions
      summary: Lists a table's transactions.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/TransactionsReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/transactions/{name}:
    parameters: [{$ref: '#/components/parameters/table'}, {$ref: '#/components/parameters/name'}]
    delete:
      operationId: deleteTransaction
      summary: Forgets a transaction's cursor. Its rows stay.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/DoneReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/transactions/{name}/open:
    parameters: [{$ref: '#/components/parameters/table'}, {$ref: '#/components/parameters/name'}]
    post:
      operationId: openTransaction
      summary: Fences the name's earlier holders, and gives the last committed cursor.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/CommitHandle'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/transactions/{name}/commit:
    parameters: [{$ref: '#/components/parameters/table'}, {$ref: '#/components/parameters/name'}]
    post:
      operationId: commit
      summary: Stores one batch of rows, or none, with a cursor. Safe to send again unchanged.
      parameters:
        - {name: replace, in: query, description: A filter. The table's rows that pass it go in the same step. The body must not be empty., schema: {type: string}}
        - {name: read, in: query, description: The pinned name of the receipt that the job read. The commit fails if the rows to replace have changed since., schema: {type: string}}
        - {name: handle, in: query, required: true, schema: {type: string}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: cut_nanoseconds, in: query, description: Cuts times to microseconds instead of refusing finer ones., schema: {type: boolean}}
        - {name: binary, in: query, description: JSON. How binary columns are spelt., schema: {enum: [base64, hex]}}
        - {name: epoch_unit, in: query, description: JSON. For times that are numbers., schema: {enum: [s, ms, us, ns]}}
      requestBody:
        content:
          application/jsonl: {}
          application/vnd.apache.arrow.stream: {}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/CommitHandle'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/transactions/{name}/commit-parts:
    parameters: [{$ref: '#/components/parameters/table'}, {$ref: '#/components/parameters/name'}]
    post:
      operationId: commitParts
      summary: Stores staged parts with a cursor. Safe to send again unchanged.
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/PartsToCommit'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/CommitHandle'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/parts:
    parameters: [{$ref: '#/components/parameters/table'}]
    post:
      operationId: stage
      summary: Stages one batch of rows as a part, which nobody sees unless a commit names it.
      parameters:
        - {name: cut_nanoseconds, in: query, description: Cuts times to microseconds instead of refusing finer ones., schema: {type: boolean}}
        - {name: binary, in: query, description: JSON. How binary columns are spelt., schema: {enum: [base64, hex]}}
        - {name: epoch_unit, in: query, description: JSON. For times that are numbers., schema: {enum: [s, ms, us, ns]}}
      requestBody:
        content:
          application/jsonl: {}
          application/vnd.apache.arrow.stream: {}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/StagedPart'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/jobs:
    get:
      operationId: listJobs
      summary: Lists the jobs of one namespace, or of all.
      parameters:
        - {name: namespace, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/JobsReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/jobs/{job}:
    parameters: [{name: job, in: path, required: true, schema: {$ref: '#/components/schemas/JobName'}}]
    get:
      operationId: describeJob
      summary: Tells how far a job has read its inputs, and what it has written.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/JobState'}}
        default: {$ref: '#/components/responses/Failure'}
    delete:
      operationId: deleteJob
      summary: Forgets a job. Its outputs keep their rows.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/DoneReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/jobs/{job}/tables/{table}:
    parameters: [{name: job, in: path, required: true, schema: {$ref: '#/components/schemas/JobName'}}, {$ref: '#/components/parameters/table'}]
    delete:
      operationId: forgetJobTable
      summary: Has a job read this input from the start, or accept this output as it is.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/DoneReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/jobs/{job}/open:
    parameters: [{name: job, in: path, required: true, schema: {$ref: '#/components/schemas/JobName'}}]
    post:
      operationId: openJob
      summary: Fences the job's earlier copies, and checkpoints its inputs.
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/JobToOpen'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/JobRun'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/jobs/{job}/commit:
    parameters: [{name: job, in: path, required: true, schema: {$ref: '#/components/schemas/JobName'}}]
    post:
      operationId: commitJob
      summary: Stores staged parts in the job's outputs, and moves its inputs on. Safe to send again unchanged.
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/JobToCommit'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/JobCommitted'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/delete:
    parameters: [{$ref: '#/components/parameters/table'}]
    post:
      operationId: deleteRows
      summary: Removes the matching rows that were acknowledged before it began. It stops if the connection ends.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [where]
              properties:
                where: {type: string}
                dry_run: {type: boolean, description: Only counts the rows.}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [rows]
                properties:
                  rows: {type: integer, format: int64}
                  gone_by_millis: {type: integer, format: int64, description: When their last copy will have left the bucket.}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/scan:
    parameters: [{$ref: '#/components/parameters/table'}]
    post:
      operationId: scan
      summary: Streams every acknowledged row. A failure midway cuts the connection.
      parameters:
        - {name: resume, in: query, description: 'start, or an earlier response''s Tidewater-Resume header', schema: {type: string}}
        - {name: skip, in: query, description: The base table's rows that have arrived, schema: {type: integer, minimum: 0}}
        - {name: files, in: query, description: Where a reader of frames gets Parquet files, schema: {enum: [store, node, 'off']}}
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/ScanRequest'}}
      responses:
        '200':
          description: Success
          content:
            application/jsonl: {}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.tidewater.scan: {}
            application/json: {schema: {$ref: '#/components/schemas/Count'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/checkpoint:
    parameters: [{$ref: '#/components/parameters/table'}]
    post:
      operationId: checkpoint
      summary: Waits until every acknowledged row, or the given ticket, is in the base table.
      requestBody:
        content:
          application/json: {schema: {$ref: '#/components/schemas/Ticket'}}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                allOf: [{$ref: '#/components/schemas/Receipt'}]
                properties:
                  pinned_name: {type: string}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/seal:
    parameters: [{$ref: '#/components/parameters/table'}]
    post:
      operationId: seal
      summary: Seals every tablet.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Ticket'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/compact:
    parameters: [{$ref: '#/components/parameters/table'}]
    post:
      operationId: compact
      summary: Queues a pass for every tablet. If nothing is sealed, the table's small files are joined.
      parameters:
        - {name: wait, in: query, schema: {type: boolean}, description: Takes a checkpoint and answers once the files are joined. No tablet is listed then.}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Triggered'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/manifest:
    parameters: [{$ref: '#/components/parameters/table'}]
    get:
      operationId: manifest
      summary: Shows each tablet's claim and generations.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Opaque'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/tables/{table}/stats:
    parameters: [{$ref: '#/components/parameters/table'}]
    get:
      operationId: tableStats
      summary: Gives a table's size, rate and freshness.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/StatsReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/top:
    get:
      operationId: top
      summary: Names the busiest, slowest and stalest tables and namespaces.
      parameters:
        - {name: namespace, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/TopReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/usage:
    get:
      operationId: usage
      summary: Says what each namespace holds, and what it has used.
      parameters:
        - {name: namespace, in: query, schema: {type: string}}
        - {name: days, in: query, schema: {type: integer, minimum: 1, maximum: 400, default: 1}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/UsageReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /metrics/usage:
    get:
      operationId: usageMetrics
      summary: Gives the same in Prometheus's text format.
      parameters:
        - {name: namespace, in: query, schema: {type: string}}
        - {name: days, in: query, schema: {type: integer, minimum: 1, maximum: 400, default: 1}}
      responses:
        '200':
          description: Success
          content:
            text/plain: {schema: {type: string}}
        default: {$ref: '#/components/responses/Failure'}
  /metrics/tables:
    get:
      operationId: tableMetrics
      summary: Gives the figures of the named tables in Prometheus's text format.
      parameters:
        - {name: tables, in: query, required: true, schema: {type: string}, description: Up to 100 names with commas between them.}
      responses:
        '200':
          description: Success
          content:
            text/plain: {schema: {type: string}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/namespaces/{namespace}:
    parameters: [{$ref: '#/components/parameters/namespace'}]
    get:
      operationId: describeNamespace
      summary: Gives a namespace's rules.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/NamespaceRules'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/namespaces/{namespace}/limit:
    parameters: [{$ref: '#/components/parameters/namespace'}]
    put:
      operationId: limitNamespace
      summary: Limits the rate of all its writers together.
      parameters: [{$ref: '#/components/parameters/revision'}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/RateLimit'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/NamespaceRules'}}
        default: {$ref: '#/components/responses/Failure'}
    delete:
      operationId: liftLimit
      summary: Lifts the limit.
      parameters: [{$ref: '#/components/parameters/revision'}]
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/NamespaceRules'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/namespaces/{namespace}/checkpoint:
    parameters: [{$ref: '#/components/parameters/namespace'}]
    post:
      operationId: checkpointNamespace
      summary: Checkpoints every table of the namespace.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Receipts'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/namespaces/{namespace}/retention:
    parameters: [{$ref: '#/components/parameters/namespace'}]
    put:
      operationId: setDefaultRetention
      summary: Sets the retention that its new tables are given.
      parameters: [{$ref: '#/components/parameters/revision'}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Retention'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/NamespaceRules'}}
        default: {$ref: '#/components/responses/Failure'}
    delete:
      operationId: clearDefaultRetention
      summary: Removes that default.
      parameters: [{$ref: '#/components/parameters/revision'}]
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/NamespaceRules'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/namespaces/{namespace}/publish-every-merge:
    parameters: [{$ref: '#/components/parameters/namespace'}]
    put:
      operationId: publishEveryMerge
      summary: Gives each merge an Iceberg version, in the tables that have no such rule of their own.
      parameters: [{$ref: '#/components/parameters/revision'}]
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/NamespaceRules'}}
        default: {$ref: '#/components/responses/Failure'}
    delete:
      operationId: publishOnDemand
      summary: Makes those tables' versions on demand again.
      parameters: [{$ref: '#/components/parameters/revision'}]
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/NamespaceRules'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/namespaces/{namespace}/apply-retention:
    parameters: [{$ref: '#/components/parameters/namespace'}]
    post:
      operationId: applyDefaultRetention
      summary: Copies the default to the tables that have its column.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Applying'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Applied'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/status:
    get:
      operationId: status
      summary: Shows the cluster as this node sees it.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/StatusReply'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/history:
    get:
      operationId: history
      summary: Gives what the console plots.
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Opaque'}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/openapi.yaml:
    get:
      operationId: openApi
      summary: Gives this file.
      security: []
      responses:
        '200':
          description: Success
          content:
            application/yaml: {}
        default: {$ref: '#/components/responses/Failure'}
  /metrics:
    get:
      operationId: metrics
      summary: Gives Prometheus metrics.
      responses:
        '200':
          description: Success
          content:
            text/plain: {}
        default: {$ref: '#/components/responses/Failure'}
  /healthz:
    get:
      operationId: alive
      summary: Fails if the node should be restarted.
      security: []
      responses:
        '200':
          description: Success
          content:
            text/plain: {}
        default: {$ref: '#/components/responses/Failure'}
  /readyz:
    get:
      operationId: ready
      summary: Fails if the node should get no requests, or if a rolling restart should not yet stop the next node.
      security: []
      responses:
        '200':
          description: Success
          content:
            text/plain: {}
        default: {$ref: '#/components/responses/Failure'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    table: {name: table, in: path, required: true, schema: {$ref: '#/components/schemas/TableName'}}
    revision: {name: revision, in: query, description: The revision of the rules that the sender read. The change is refused if its rule has been set since., schema: {type: integer, format: int32}}
    stream: {name: stream, in: path, required: true, schema: {type: string}}
    namespace: {name: namespace, in: path, required: true, schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
  responses:
    Failure:
      description: The request failed. Send it again if retry_after_millis is present.
      content:
        application/json: {schema: {$ref: '#/components/schemas/ErrorReply'}}
  schemas:
    Call:
      oneOf:
        - $ref: '#/components/schemas/CreateTableCall'
        - $ref: '#/components/schemas/DescribeTableCall'
        - $ref: '#/components/schemas/AlterTableCall'
        - $ref: '#/components/schemas/ChangeTableCall'
        - $ref: '#/components/schemas/BringColumnsCall'
        - $ref: '#/components/schemas/DropTableCall'
        - $ref: '#/components/schemas/ListTablesCall'
        - $ref: '#/components/schemas/OpenStreamCall'
        - $ref: '#/components/schemas/AppendCall'
        - $ref: '#/components/schemas/FindKeyCall'
        - $ref: '#/components/schemas/ListStreamsCall'
        - $ref: '#/components/schemas/DeleteStreamCall'
        - $ref: '#/components/schemas/OpenTransactionCall'
        - $ref: '#/components/schemas/CommitPartsCall'
        - $ref: '#/components/schemas/CommitIfUnchangedCall'
        - $ref: '#/components/schemas/ListTransactionsCall'
        - $ref: '#/components/schemas/DeleteTransactionCall'
        - $ref: '#/components/schemas/OpenJobCall'
        - $ref: '#/components/schemas/CommitJobCall'
        - $ref: '#/components/schemas/ListJobsCall'
        - $ref: '#/components/schemas/ForgetJobCall'
        - $ref: '#/components/schemas/BeginDeleteCall'
        - $ref: '#/components/schemas/DeleteRowsCall'
        - $ref: '#/components/schemas/ConvertRowsCall'
        - $ref: '#/components/schemas/ScanTableCall'
        - $ref: '#/components/schemas/SealCall'
        - $ref: '#/components/schemas/CompactCall'
        - $ref: '#/components/schemas/WatchCall'
        - $ref: '#/components/schemas/ReadTabletCall'
        - $ref: '#/components/schemas/RoutesCall'
        - $ref: '#/components/schemas/StatusCall'
        - $ref: '#/components/schemas/TableStatsCall'
        - $ref: '#/components/schemas/TopCall'
        - $ref: '#/components/schemas/UsageCall'
        - $ref: '#/components/schemas/SetDefaultRetentionCall'
        - $ref: '#/components/schemas/AdoptWritersCall'
        - $ref: '#/components/schemas/DescribeNamespaceCall'
        - $ref: '#/components/schemas/LimitNamespaceCall'
        - $ref: '#/components/schemas/PublishEveryMergeCall'
        - $ref: '#/components/schemas/SplitShardCall'
    CreateTableCall:
      type: object
      description: Creates a table under a lower-case UUID that the caller draws.
      required: [op, table, table_id, schema, tablets, partition_by]
      properties:
        op: {const: create_table}
        restoring: {type: string, description: 'Set by a restore, to keep writers out until finish_restore.'}
        primary_key:
          type: object
          description: Nodes of release 0.4 ignore it, so check that the reply's definition has a key.
          required: [columns]
          properties:
            columns: {type: array, items: {type: string}}
            version_column: {type: string}
            keep_first: {type: boolean}
        history: {type: array, items: {type: object}, description: 'Set by a restore: the steps that follow the first schema, each with a schema or a change.'}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        schema: {oneOf: [{$ref: '#/components/schemas/Schema'}, {type: string, description: 'Columns such as: id long not null, url string'}]}
        tablets: {type: integer, format: int32}
        partition_by: {type: array, items: {type: string}}
        rules: {type: object, description: The rules in the definition of the table that the schema was taken from.}
    DescribeTableCall:
      type: object
      required: [op, table]
      properties:
        op: {const: describe_table}
        table: {$ref: '#/components/schemas/TableName'}
        with_merges: {type: boolean, description: Gives a version that holds every merged row or else a retry signal. If absent it gives the last version in place of that signal. If false no version is made. That suits a writer.}
        any_files: {type: boolean, description: Keeps with_merges from waiting for files to be written again for stock readers.}
    AlterTableCall:
      type: object
      description: Makes this schema the one that follows from_schema_id.
      required: [op, table, table_id, from_schema_id, schema]
      properties:
        op: {const: alter_table}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        from_schema_id: {type: integer, format: int32}
        schema: {$ref: '#/components/schemas/Schema'}
    ChangeTableCall:
      type: object
      description: Changes the definition that had from_schema_id, and from_revision in its rules, when it was read.
      required: [op, table, table_id, from_schema_id, from_revision, change]
      properties:
        op: {const: change_table}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        from_schema_id: {type: integer, format: int32}
        from_revision: {type: integer, format: int32}
        change:
          oneOf:
            - {required: [kind, column, to], properties: {kind: {const: rename_column}, column: {type: string}, to: {type: string}}}
            - {required: [kind, column], properties: {kind: {enum: [drop_column, allow_null]}, column: {type: string}}}
            - {required: [kind], properties: {kind: {const: set_retention}, retention: {$ref: '#/components/schemas/Retention'}}}
            - {required: [kind, allowed], properties: {kind: {const: allow_replace}, allowed: {type: boolean}}}
            - {required: [kind, terms], properties: {kind: {enum: [partition_by, sort_by]}, terms: {type: array, items: {type: string}}}}
            - {required: [kind, 'on'], properties: {kind: {const: gain_columns}, 'on': {type: boolean}}}
            - {required: [kind], properties: {kind: {const: keep_deletes}, keep_millis: {type: integer, format: int64}}}
            - {required: [kind], properties: {kind: {const: publish_every_merge}, 'on': {type: boolean}}}
            - {required: [kind], properties: {kind: {const: finish_restore}}}
        dry_run: {type: boolean, description: Only gives the table as it would be.}
    BringColumnsCall:
      type: object
      description: A table that has opted in gains these columns. The reply's last schema is the one to write in.
      required: [op, table, table_id, schema_id, columns]
      properties:
        op: {const: bring_columns}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        schema_id: {type: integer, format: int32, description: The writer's.}
        columns: {$ref: '#/components/schemas/Schema'}
    DropTableCall:
      type: object
      required: [op, table, table_id]
      properties:
        op: {const: drop_table}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        restoring: {type: string, description: Drops the table only while its rules have this.}
    TableStatsCall:
      type: object
      required: [op, table]
      properties:
        op: {const: table_stats}
        table: {$ref: '#/components/schemas/TableName'}
    UsageCall:
      type: object
      required: [op, days]
      properties:
        op: {const: usage}
        namespaces: {type: array, items: {type: string}, description: Absent for all that the token may read.}
        days: {type: integer, format: int32, minimum: 1, maximum: 400, description: 'Days in UTC, of which today is the last.'}
    TopCall:
      type: object
      required: [op, limit]
      properties:
        op: {const: top}
        namespaces: {type: array, items: {type: string}, description: Absent for all that the token may read.}
        limit: {type: integer, format: int32, minimum: 1, maximum: 100}
    DescribeNamespaceCall:
      type: object
      required: [op, namespace]
      properties:
        op: {const: describe_namespace}
        namespace: {type: string}
    LimitNamespaceCall:
      type: object
      required: [op, namespace, from_revision]
      properties:
        op: {const: limit_namespace}
        namespace: {type: string}
        from_revision: {type: integer, format: int32}
        limit: {$ref: '#/components/schemas/RateLimit'}
    PublishEveryMergeCall:
      type: object
      required: [op, namespace, from_revision, 'on']
      properties:
        op: {const: publish_every_merge}
        namespace: {type: string}
        from_revision: {type: integer, format: int32}
        'on': {type: boolean}
    AdoptWritersCall:
      type: object
      required: [op, table, table_id, tablet, streams, transactions, stopped_transactions]
      properties:
        op: {const: adopt_writers}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        streams: {type: array, items: {$ref: '#/components/schemas/StreamState'}}
        transactions: {type: array, items: {$ref: '#/components/schemas/TransactionState'}}
        stopped_transactions: {type: array, items: {type: string}}
        keys:
          type: array
          description: The hashes of recent posts' keys and rows.
          items:
            type: object
            required: [high, low, until_millis]
            properties:
              high: {type: integer, format: int64}
              low: {type: integer, format: int64}
              until_millis: {type: integer, format: int64}
              digest: {type: integer, format: int64}
              earlier_schema: {type: boolean}
              schema_id: {type: integer, format: int32}
        committed:
          type: array
          description: The hashes of recently committed batches' places and rows.
          items:
            type: object
            required: [place, hash]
            properties:
              place: {type: integer, format: int64}
              hash: {type: integer, format: int64}
              schema_id: {type: integer, format: int32}
    SetDefaultRetentionCall:
      type: object
      required: [op, namespace, from_revision]
      properties:
        op: {const: set_default_retention}
        namespace: {type: string}
        from_revision: {type: integer, format: int32}
        retention: {$ref: '#/components/schemas/Retention'}
    ListTablesCall:
      type: object
      description: Lists in order the tables of the shard that holds the position.
      required: [op, position, limit]
      properties:
        op: {const: list_tables}
        position: {type: integer, format: int64}
        namespace: {type: string}
        containing: {type: string}
        one_per_namespace: {type: boolean}
        after: {$ref: '#/components/schemas/TableName'}
        limit: {type: integer, format: int32}
    OpenStreamCall:
      type: object
      description: Fences the previous writer. Draw writer at random, and keep it for retries.
      required: [op, table, table_id, tablet, stream, writer, epoch]
      properties:
        op: {const: open_stream}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        stream: {type: string}
        writer: {type: string, minLength: 1, maxLength: 128}
        epoch: {type: integer, format: int64}
        replaces: {type: integer, format: int64, description: 'The token of the only writer that it may fence, or 0 for none.'}
    AppendCall:
      type: object
      description: One atomic batch, whose first row is at the offset.
      required: [op, table, table_id, tablet, stream, token, offset, sequence, schema_id, format, rows]
      properties:
        op: {const: append}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        stream: {type: string}
        token: {type: integer, format: int64}
        offset: {type: integer, format: int64}
        sequence: {type: integer, format: int64}
        schema_id: {type: integer, format: int32}
        cursor: {type: string}
        format: {enum: [native, native_doubles, arrow, jsonl]}
        rows: {type: string, contentEncoding: base64}
        schema_hash: {type: integer, format: int64, description: "For a part's batch, as the table's description gave it. It is refused if schema_id now means another schema."}
        bearer: {type: string, description: "Nodes set this to a name for the sender's token. A client's value is ignored."}
        purpose: {enum: [commit, part, post], description: "For a transaction's rows, or a post, whose key is the cursor. Absent for a stream's batch."}
    FindKeyCall:
      type: object
      required: [op, table, table_id, tablet]
      properties:
        op: {const: find_key}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        key: {type: string}
        columns_hash: {type: integer, format: int32, description: "Of the columns that the post is about to add. For 20 s, another for the same unused key gets busy."}
    ListStreamsCall:
      type: object
      required: [op, table, table_id, tablet]
      properties:
        op: {const: list_streams}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
    DeleteStreamCall:
      type: object
      required: [op, table, table_id, tablet, stream, token]
      properties:
        op: {const: delete_stream}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        stream: {type: string}
        token: {type: integer, format: int64}
    OpenTransactionCall:
      type: object
      description: Takes a name from the holder whose token it replaces, or 0 for none.
      required: [op, table, name, token, replaces]
      properties:
        op: {const: open_transaction}
        table: {$ref: '#/components/schemas/TableName'}
        name: {type: string}
        token: {type: integer, format: int64}
        replaces: {type: integer, format: int64}
    BeginDeleteCall:
      type: object
      description: Fixes the rows that a delete may remove, and removes none.
      required: [op, table, id, where]
      properties:
        op: {const: begin_delete}
        table: {$ref: '#/components/schemas/TableName'}
        id: {type: string, format: uuid}
        where: {type: string}
    DeleteRowsCall:
      type: object
      description: Send it again until the reply has gone_by_millis.
      required: [op, table, table_id, id, begun_at_millis, schema_id, where, wait_millis]
      properties:
        op: {const: delete_rows}
        damaged_file: {type: string, description: 'The key of a damaged data file, whose rows are removed in place of those that pass the filter.'}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        id: {type: string, format: uuid}
        begun_at_millis: {type: integer, format: int64}
        schema_id: {type: integer, format: int32}
        where: {type: string}
        wait_millis: {type: integer, format: int64}
    CommitPartsCall:
      type: object
      required: [op, table, table_id, name, token, number, parts]
      properties:
        op: {const: commit_parts}
        replace: {type: string, description: A filter. The table's rows that pass it go in the same step.}
        schema_id: {type: integer, format: int32, description: The schema in whose names the filter is written.}
        by_writer: {type: boolean, description: Set by the node if the sender is no admin.}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        name: {type: string}
        token: {type: integer, format: int64}
        number: {type: integer, format: int64}
        cursor: {type: string}
        parts: {type: array, items: {$ref: '#/components/schemas/Part'}}
    CommitIfUnchangedCall:
      type: object
      description: Makes a commit with replace only if the rows that pass its filter are still those of a receipt.
      required: [op, commit, read]
      properties:
        op: {const: commit_if_unchanged}
        commit: {$ref: '#/components/schemas/CommitPartsCall'}
        read: {type: string, description: The receipt's pinned name.}
    ListTransactionsCall:
      type: object
      required: [op, table]
      properties:
        op: {const: list_transactions}
        table: {$ref: '#/components/schemas/TableName'}
    DeleteTransactionCall:
      type: object
      required: [op, table, table_id, name, token]
      properties:
        op: {const: delete_transaction}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        name: {type: string}
        token: {type: integer, format: int64}
    OpenJobCall:
      type: object
      required: [op, job, token, replaces]
      properties:
        op: {const: open_job}
        job: {$ref: '#/components/schemas/JobName'}
        token: {type: integer, format: int64}
        replaces: {type: integer, format: int64}
    CommitJobCall:
      type: object
      required: [op, job, token, number, inputs, outputs]
      properties:
        op: {const: commit_job}
        job: {$ref: '#/components/schemas/JobName'}
        token: {type: integer, format: int64}
        number: {type: integer, format: int64}
        inputs: {type: array, items: {$ref: '#/components/schemas/JobInput'}}
        outputs:
          type: array
          items:
            type: object
            required: [table, parts]
            properties:
              table: {$ref: '#/components/schemas/TableName'}
              parts: {type: array, items: {$ref: '#/components/schemas/Part'}}
    ListJobsCall:
      type: object
      required: [op, namespace]
      properties:
        op: {const: list_jobs}
        namespace: {type: string}
    ForgetJobCall:
      type: object
      required: [op, job, token, replaces]
      properties:
        op: {const: forget_job}
        job: {$ref: '#/components/schemas/JobName'}
        token: {type: integer, format: int64}
        replaces: {type: integer, format: int64}
        only: {$ref: '#/components/schemas/TableName'}
    ConvertRowsCall:
      type: object
      description: Fits rows to a schema by the value rules, and stores nothing.
      required: [op, table, schema, rows]
      properties:
        op: {const: convert_rows}
        find_columns: {type: boolean, description: If the rows have columns that the schema lacks then the reply has only those.}
        cut_nanoseconds: {type: boolean, description: Cuts times to microseconds instead of refusing finer ones.}
        gained_ids: {type: array, items: {type: integer}, description: The ids of the schema's doubles that must not round.}
        declared: {type: boolean, description: Refuses Arrow text that would lose its leading zeros as a number.}
        table: {$ref: '#/components/schemas/TableName'}
        schema: {$ref: '#/components/schemas/Schema'}
        tagged: {type: boolean}
        set_aside: {type: boolean}
        unrounded: {type: boolean}
        rows: {type: string, contentEncoding: base64}
    ScanTableCall:
      type: object
      description: Scans a base table in one reply, if it is small. The version is what follows the @ in a pinned name.
      required: [op, table, request]
      properties:
        op: {const: scan_table}
        table: {$ref: '#/components/schemas/TableName'}
        version: {type: string}
        request: {$ref: '#/components/schemas/ScanRequest'}
    SealCall:
      type: object
      description: Only tablet 0 may leave out table_id.
      required: [op, table, tablet]
      properties:
        op: {const: seal}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        trigger: {type: boolean}
        all: {type: boolean, description: Asks tablet 0 to seal the other tablets too.}
    CompactCall:
      type: object
      description: Queues a pass. A home that has nothing sealed joins small files. It is never rejected.
      required: [op, table, table_id, tablet]
      properties:
        op: {const: compact}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        wait_millis: {type: integer, format: int64, description: Has the home do both and wait up to this long. Repeat the call until the state is done.}
    WatchCall:
      type: object
      description: Triggers a pass, and waits up to a minute for a ticket to be published.
      required: [op, table, table_id, tablet, generations, wait_millis]
      properties:
        op: {const: watch}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        generations: {type: array, items: {type: integer, format: int64}}
        wait_millis: {type: integer, format: int64}
        origin: {type: string}
    ReadTabletCall:
      type: object
      required: [op, table, tablet]
      properties:
        op: {const: read_tablet}
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        tablet: {type: integer, format: int32}
        with_rows: {type: boolean}
        without_schemas: {type: boolean}
    RoutesCall:
      type: object
      description: With doubted routes, waits for one of them to change.
      required: [op, doubted, wait_millis]
      properties:
        op: {const: routes}
        doubted: {type: array, items: {$ref: '#/components/schemas/Route'}}
        wait_millis: {type: integer, format: int64}
    StatusCall:
      type: object
      required: [op]
      properties:
        op: {const: status}
    SplitShardCall:
      type: object
      description: Splits the named shard, which holds the position.
      required: [op, position, shard]
      properties:
        op: {const: split_shard}
        position: {type: integer, format: int64}
        shard: {type: string}
    Reply:
      oneOf:
        - $ref: '#/components/schemas/ErrorReply'
        - $ref: '#/components/schemas/DoneReply'
        - $ref: '#/components/schemas/TableReply'
        - $ref: '#/components/schemas/TablesReply'
        - $ref: '#/components/schemas/OpenedReply'
        - $ref: '#/components/schemas/KeyReply'
        - $ref: '#/components/schemas/StreamsReply'
        - $ref: '#/components/schemas/TransactionReply'
        - $ref: '#/components/schemas/TransactionsReply'
        - $ref: '#/components/schemas/JobReply'
        - $ref: '#/components/schemas/JobsReply'
        - $ref: '#/components/schemas/AppendedReply'
        - $ref: '#/components/schemas/ConvertedReply'
        - $ref: '#/components/schemas/ScannedReply'
        - $ref: '#/components/schemas/DeleteBegunReply'
        - $ref: '#/components/schemas/DeletedReply'
        - $ref: '#/components/schemas/SealedReply'
        - $ref: '#/components/schemas/ProgressReply'
        - $ref: '#/components/schemas/TabletReply'
        - $ref: '#/components/schemas/RoutesReply'
        - $ref: '#/components/schemas/StatsReply'
        - $ref: '#/components/schemas/TopReply'
        - $ref: '#/components/schemas/UsageReply'
        - $ref: '#/components/schemas/NamespaceReply'
        - $ref: '#/components/schemas/StatusReply'
    ErrorReply:
      type: object
      required: [result, code, message]
      properties:
        result: {const: error}
        code: {$ref: '#/components/schemas/ErrorCode'}
        message: {type: string}
        retry_after_millis: {type: integer, format: int64}
        route: {$ref: '#/components/schemas/Route'}
        next_offset: {type: integer, format: int64, description: 'Only on a connection, with commit_forgotten. See docs/connection.md.'}
    DoneReply:
      type: object
      required: [result]
      properties:
        result: {const: done}
    TableReply:
      type: object
      required: [result, definition, base, receipt]
      properties:
        result: {const: table}
        definition: {$ref: '#/components/schemas/TableDefinition'}
        base: {$ref: '#/components/schemas/BaseTable'}
        receipt: {$ref: '#/components/schemas/Receipt'}
        schema_hash: {type: integer, format: int64, description: Of the last schema.}
    StatsReply:
      type: object
      required: [result, rows, bytes, files, activity]
      properties:
        result: {const: stats}
        rows: {type: integer, format: int64, description: As many as a scan gives.}
        bytes: {type: integer, format: int64, description: The size of the base table's data files.}
        files: {type: integer, format: int64}
        activity: {$ref: '#/components/schemas/Activity'}
    UsageReply:
      type: object
      required: [result, since_millis, namespaces, unanswered]
      properties:
        result: {const: usage}
        since_millis: {type: integer, format: int64}
        namespaces: {type: array, items: {$ref: '#/components/schemas/NamespaceUsage'}}
        unanswered: {type: array, items: {type: string}, description: Shards whose tables are left out of what is held.}
    NamespaceUsage:
      type: object
      required: [name, tables, rows_held, bytes_held, rows_written, bytes_written, rows_read, store_writes, store_reads]
      properties:
        name: {type: string, description: 'A namespace, or `(shared)` for the requests that serve all of them.'}
        tables: {type: integer, format: int64}
        rows_held: {type: integer, format: int64}
        bytes_held: {type: integer, format: int64}
        rows_written: {type: integer, format: int64}
        bytes_written: {type: integer, format: int64}
        rows_read: {type: integer, format: int64}
        store_writes: {type: integer, format: int64}
        store_reads: {type: integer, format: int64}
    TopReply:
      type: object
      required: [result, tables, namespaces, unanswered]
      properties:
        result: {const: top}
        tables: {$ref: '#/components/schemas/Ranking'}
        namespaces: {$ref: '#/components/schemas/Ranking'}
        unanswered: {type: array, items: {type: string}, description: Shards whose tables are left out.}
    Ranking:
      type: object
      required: [busiest, slowest, stalest]
      properties:
        busiest: {type: array, items: {$ref: '#/components/schemas/Activity'}}
        slowest: {type: array, items: {$ref: '#/components/schemas/Activity'}}
        stalest: {type: array, items: {$ref: '#/components/schemas/Activity'}}
    Activity:
      type: object
      required: [name, rows_per_second, bytes_per_second, pending_rows, pending_bytes, behind_millis, checkpoint_millis]
      properties:
        name: {type: string}
        rows_per_second: {type: number}
        bytes_per_second: {type: number}
        last_write_millis: {type: integer, format: int64}
        pending_rows: {type: integer, format: int64, description: Rows that are not in the base table yet.}
        pending_bytes: {type: integer, format: int64}
        behind_millis: {type: integer, format: int64, description: The age of the oldest pending row.}
        checkpoint_millis: {type: integer, format: int64, description: The wait of the latest checkpoint.}
    NamespaceReply:
      type: object
      required: [result, rules]
      properties:
        result: {const: namespace}
        rules: {$ref: '#/components/schemas/NamespaceRules'}
    NamespaceRules:
      type: object
      required: [namespace, revision]
      properties:
        namespace: {type: string}
        revision: {type: integer, format: int32}
        limit: {$ref: '#/components/schemas/RateLimit'}
        retention: {$ref: '#/components/schemas/Retention'}
        publishes_every_merge: {type: boolean, description: Whether merges get a version unasked in the tables that have no such rule of their own.}
        mixed_case: {type: boolean, description: Set by the cluster once a name in this namespace has had a capital letter.}
    Retention:
      type: object
      required: [column, keep_millis]
      properties:
        column: {type: string}
        keep_millis: {type: integer, format: int64}
    Applying:
      type: object
      properties:
        overwrite: {type: boolean}
        dry_run: {type: boolean}
    Applied:
      type: object
      required: [tables]
      properties:
        tables: {type: array, items: {$ref: '#/components/schemas/TableName'}}
    RateLimit:
      type: object
      properties:
        rows_per_second: {type: integer, format: int64}
        bytes_per_second: {type: integer, format: int64}
    Receipts:
      type: object
      required: [receipts]
      properties:
        receipts: {type: array, items: {$ref: '#/components/schemas/Receipt'}, description: Each also has its pinned_name.}
    TablesReply:
      type: object
      description: One shard's tables. The next shard starts at end.
      required: [result, tables, end]
      properties:
        result: {const: tables}
        tables: {type: array, items: {$ref: '#/components/schemas/TableName'}}
        end: {type: integer, format: int64}
    OpenedReply:
      type: object
      required: [result, stream]
      properties:
        result: {const: opened}
        stream: {$ref: '#/components/schemas/StreamState'}
        held: {type: boolean, description: Nothing was opened. Send the open again with this stream's token as replaces.}
    KeyReply:
      type: object
      required: [result]
      properties:
        result: {const: key}
        schema_id: {type: integer, format: int32, description: The one in which the key's rows were stored.}
        refusal: {$ref: '#/components/schemas/ErrorReply', description: What a post of any other rows would get.}
        clock:
          type: object
          description: The clock by which the owner expires keys. A post that is dated by it has its id as the token.
          required: [id, millis]
          properties:
            id: {type: integer, format: int64}
            millis: {type: integer, format: int64}
    StreamsReply:
      type: object
      required: [result, streams]
      properties:
        result: {const: streams}
        streams: {type: array, items: {$ref: '#/components/schemas/StreamState'}}
    AppendedReply:
      type: object
      required: [result, next_offset]
      properties:
        result: {const: appended}
        unverified: {type: boolean, description: 'Only in version 1 of a connection, in place of commit_forgotten.'}
        stamp: {type: integer, format: int64, description: 'For a batch of a part. See docs/connection.md.'}
        next_offset: {type: integer, format: int64}
    TransactionReply:
      type: object
      description: Without a definition nothing was opened, and the token is the one to replace.
      required: [result, transaction]
      properties:
        result: {const: transaction}
        transaction: {$ref: '#/components/schemas/TransactionState'}
        definition: {$ref: '#/components/schemas/TableDefinition'}
    JobReply:
      type: object
      required: [result, state]
      properties:
        result: {const: job}
        state: {$ref: '#/components/schemas/JobState'}
        opened: {type: boolean}
    JobsReply:
      type: object
      required: [result, jobs]
      properties:
        result: {const: jobs}
        jobs: {type: array, items: {$ref: '#/components/schemas/JobState'}}
    TransactionsReply:
      type: object
      required: [result, table_id, transactions]
      properties:
        result: {const: transactions}
        table_id: {type: string}
        transactions: {type: array, items: {$ref: '#/components/schemas/TransactionState'}}
    ConvertedReply:
      type: object
      required: [result, rejected, rows]
      properties:
        result: {const: converted}
        new_columns: {$ref: '#/components/schemas/Schema'}
        rejected:
          type: array
          items: {type: object, properties: {row: {type: integer, format: int64}, message: {type: string}}}
        rows: {type: string, contentEncoding: base64}
    ScannedReply:
      type: object
      description: Without resume, the scan is too large for a call.
      required: [result, rows]
      properties:
        result: {const: scanned}
        table_id: {type: string}
        resume: {type: string}
        rows: {type: string, contentEncoding: base64}
    DeleteBegunReply:
      type: object
      required: [result, table_id, schema_id, begun_at_millis]
      properties:
        result: {const: delete_begun}
        table_id: {type: string}
        schema_id: {type: integer, format: int32}
        begun_at_millis: {type: integer, format: int64}
    DeletedReply:
      type: object
      required: [result, rows]
      properties:
        result: {const: deleted}
        rows: {type: integer, format: int64}
        gone_by_millis: {type: integer, format: int64}
        cause: {type: string}
    SealedReply:
      type: object
      required: [result, table_id, tablets, generation]
      properties:
        result: {const: sealed}
        table_id: {type: string}
        tablets: {type: integer, format: int32}
        generation: {type: integer, format: int64}
        receipt: {$ref: '#/components/schemas/Receipt'}
        origin: {type: string}
        generations: {type: array, items: {type: integer, format: int64}, description: 'The whole ticket, if all tablets were sealed.'}
    ProgressReply:
      type: object
      required: [result, state, place]
      properties:
        result: {const: progress}
        state: {enum: [queued, running, committing, failing, done]}
        place: {type: integer, format: int32}
        cause: {type: string}
        receipt: {$ref: '#/components/schemas/Receipt'}
    TabletReply:
      type: object
      required: [result, definition, tablet, shard, epoch, owner, retired_through, merges, generations, open_generation]
      properties:
        result: {const: tablet}
        definition: {$ref: '#/components/schemas/TableDefinition'}
        tablet: {type: integer, format: int32}
        shard: {type: string}
        epoch: {type: integer, format: int64}
        owner: {type: string}
        retired_through: {type: integer, format: int64}
        merges: {type: array, items: {$ref: '#/components/schemas/Opaque'}}
        generations: {type: array, items: {$ref: '#/components/schemas/Opaque'}}
        open_generation: {type: integer, format: int64}
        table: {$ref: '#/components/schemas/TableReply'}
        progress: {$ref: '#/components/schemas/ProgressReply'}
        stall: {$ref: '#/components/schemas/Stall'}
    RoutesReply:
      type: object
      required: [result, routes, nodes, runs]
      properties:
        result: {const: routes}
        routes: {type: array, items: {$ref: '#/components/schemas/Route'}}
        nodes: {type: array, items: {type: string}}
        runs: {type: array, items: {type: string}, description: 'The run of each node, in the same order.'}
        cluster: {type: string, description: The id of the cluster.}
        zones: {type: object, additionalProperties: {type: string}, description: 'The zone of each node that has one, by its address.'}
    StatusReply:
      type: object
      required: [result, nodes, silent, routes, settled, aside]
      properties:
        result: {const: status}
        nodes: {type: array, items: {$ref: '#/components/schemas/NodeStatus'}}
        silent: {type: array, items: {type: string}}
        routes: {type: array, items: {$ref: '#/components/schemas/Route'}}
        settled: {type: boolean}
        placer: {type: string, description: The node that decides where shards go. Absent while one is being chosen.}
        aside: {type: array, items: {type: string}, description: Nodes that get no shards because they were slow.}
        level: {type: integer, description: The newest stored format that nodes may write. A node of 0.4 leaves it out.}
    ErrorCode:
      enum: [bad_request, bad_rows, limit_exceeded, unauthenticated, forbidden, no_such_table, no_such_stream,
             no_such_transaction, no_such_part, transaction_fenced, commit_conflict, commit_forgotten,
             table_exists, schema_conflict, stream_fenced, offset_gap, offset_overlap, bad_ticket, bad_position, busy,
             rows_replaced, rows_changed, output_changed, no_such_job,
             key_reused, too_many_keys, replaying, moved, unavailable, corrupt, internal]
    TableName: {type: string, examples: [web.clicks]}
    Schema: {type: object, description: A schema in the JSON form of the Iceberg specification.}
    Opaque: {type: object, description: For people and for nodes. Its fields may change.}
    Request:
      type: object
      required: [calls]
      properties:
        calls: {type: array, items: {$ref: '#/components/schemas/Call'}}
    Response:
      type: object
      description: One reply for each call, in order.
      required: [replies]
      properties:
        replies: {type: array, items: {$ref: '#/components/schemas/Reply'}}
    TableDefinition:
      type: object
      description: A schema's id is its index, and the last is current.
      required: [name, id, tablets, schemas, partition_by, rules]
      properties:
        name: {$ref: '#/components/schemas/TableName'}
        id: {type: string}
        tablets: {type: integer, format: int32}
        schemas: {type: array, items: {$ref: '#/components/schemas/Schema'}}
        partition_by: {type: array, items: {type: string}}
        primary_key:
          type: object
          description: Absent if the table keeps every row. It names columns by their field ids.
          required: [field_ids, keep_first]
          properties:
            field_ids: {type: array, items: {type: integer, format: int32}}
            version_field_id: {type: integer, format: int32}
            keep_first: {type: boolean}
            delete_field_id: {type: integer, format: int32}
        folder_salt: {type: integer, format: int32, description: Moves the table's folder off a bucket that was failing at its creation.}
        rules:
          type: object
          description: What an admin has decided for the table, apart from its columns.
          required: [revision]
          properties:
            revision: {type: integer, format: int32, description: How often the rules have changed.}
            writers_may_replace: {type: boolean}
            partitionings: {type: array, items: {type: object}, description: The table's partitionings by field id. Empty until partition_by first changes.}
            sorting: {type: object, description: 'Its keys are the sort order, each with a field_id and descending.'}
            gains_columns: {type: boolean, description: Whether it gains the columns that writers bring.}
            keep_deletes_millis: {type: integer, format: int64, description: How long it remembers that a key was deleted. Absent for seven days.}
            publishes_every_merge: {type: boolean, description: Whether merges get a version unasked. If absent the namespace says.}
            restoring: {type: string, description: The source of a restore that has not finished. The table takes no writes until then.}
            retention: {type: object, required: [field_id, keep_millis], properties: {field_id: {type: integer}, keep_millis: {type: integer, format: int64}}}
    BaseTable:
      type: object
      required: [metadata_key, timeline]
      properties:
        purge_at_millis: {type: integer, format: int64}
        metadata_key: {type: string}
        manifest_list_key: {type: string}
        snapshot_id: {type: integer, format: int64}
        wants_maintenance: {type: boolean}
        timeline: {type: object, description: What nodes judge positions by.}
    Ticket:
      type: object
      required: [table, table_id, generations, sealed_at_millis]
      properties:
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        generations: {type: array, items: {type: integer, format: int64}}
        sealed_at_millis: {type: integer, format: int64}
        origin: {type: string}
    Receipt:
      type: object
      description: Covers a ticket of its table_id when each of published is at least the matching generation.
      required: [table, table_id, metadata_location, readable_until_millis, published, position]
      properties:
        table: {$ref: '#/components/schemas/TableName'}
        table_id: {type: string}
        metadata_location: {type: string, description: "A checkpoint puts checkpoint-again:// before it if stock readers could misread the version."}
        snapshot_id: {type: integer, format: int64}
        readable_until_millis: {type: integer, format: int64}
        position: {type: string, examples: [57-5f0c2a527d1e]}
        published: {type: array, items: {type: integer, format: int64}}
        work: {$ref: '#/components/schemas/CheckpointWork'}
    CheckpointWork:
      type: object
      description: What a checkpoint took, if it had rows to merge. Of several passes, the times are those of the slowest.
      required: [queued_millis, encoding_millis, uploading_millis, files, bytes]
      properties:
        queued_millis: {type: integer, format: int64}
        encoding_millis: {type: integer, format: int64}
        uploading_millis: {type: integer, format: int64}
        files: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
    TransactionState:
      type: object
      required: [name, token, commits, rows]
      properties:
        name: {type: string}
        token: {type: integer, format: int64}
        commits: {type: integer, format: int64}
        rows: {type: integer, format: int64}
        cursor: {type: string}
    Part:
      type: object
      required: [id, batches]
      properties:
        id: {type: string}
        batches: {type: integer, format: int32}
    CommitHandle:
      type: object
      description: The handle is good for the next commit.
      required: [handle, commits]
      properties:
        handle: {type: string}
        commits: {type: integer, format: int64}
        cursor: {type: string}
    StagedPart:
      type: object
      required: [part]
      properties:
        part: {type: string}
    JobName: {type: string, examples: [air.enrich]}
    JobInput:
      type: object
      required: [table, position]
      properties:
        table: {$ref: '#/components/schemas/TableName'}
        position: {type: string}
    JobState:
      type: object
      required: [job, token, commits, inputs, outputs]
      properties:
        job: {$ref: '#/components/schemas/JobName'}
        token: {type: integer, format: int64}
        commits: {type: integer, format: int64}
        inputs: {type: array, items: {$ref: '#/components/schemas/JobInput'}}
        outputs:
          type: array
          items:
            type: object
            properties:
              table: {$ref: '#/components/schemas/TableName'}
              commits: {type: integer, format: int64}
              rows: {type: integer, format: int64}
              finishing: {type: boolean, description: A node has yet to confirm that the last commit is in the table.}
        problem: {type: string}
    JobToOpen:
      type: object
      required: [inputs]
      properties:
        inputs: {type: array, items: {$ref: '#/components/schemas/TableName'}}
    JobRun:
      type: object
      required: [job, handle, commits, inputs]
      properties:
        job: {$ref: '#/components/schemas/JobName'}
        handle: {type: string}
        commits: {type: integer, format: int64}
        inputs:
          type: object
          description: By table. Its new rows are those of a scan of pinned_name with since.
          additionalProperties:
            type: object
            properties:
              pinned_name: {type: string}
              since: {type: string}
              position: {type: string}
    JobToCommit:
      type: object
      required: [handle, outputs]
      properties:
        handle: {type: string}
        outputs: {type: object, description: Each table's staged parts., additionalProperties: {type: array, items: {type: string}}}
    JobCommitted:
      type: object
      required: [commits]
      properties:
        commits: {type: integer, format: int64}
    PartsToCommit:
      type: object
      required: [handle, parts]
      properties:
        replace: {type: string}
        read: {type: string, description: The pinned name of the receipt that the job read.}
        handle: {type: string}
        cursor: {type: string}
        parts: {type: array, items: {type: string}}
    StreamState:
      type: object
      required: [name, token, next_offset, epoch]
      properties:
        name: {type: string}
        token: {type: integer, format: int64}
        next_offset: {type: integer, format: int64}
        cursor: {type: string}
        epoch: {type: integer, format: int64}
    Route:
      type: object
      required: [shard, start, end]
      properties:
        shard: {type: string}
        start: {type: integer, format: int64}
        end: {type: integer, format: int64}
        address: {type: string}
    NodeStatus:
      type: object
      required: [address, run, started_at_millis, beat, steady, failed_lately, lagging, draining, store_reachable, shards, pool, stalled, format]
      properties:
        address: {type: string}
        run: {type: string}
        started_at_millis: {type: integer, format: int64}
        beat: {type: integer, format: int64}
        steady: {type: boolean}
        failed_lately: {type: boolean}
        lagging: {type: boolean}
        draining: {type: boolean}
        store_reachable: {type: boolean}
        zone: {type: string}
        format: {type: integer, description: The newest stored format that its release knows.}
        capacity: {type: integer, format: int64}
        shards: {type: array, items: {$ref: '#/components/schemas/ShardStatus'}}
        pool: {$ref: '#/components/schemas/PoolStatus'}
        stalled: {$ref: '#/components/schemas/Stalled'}
        format: {type: integer, format: int32}
        report: {$ref: '#/components/schemas/NodeReport'}
    NodeReport:
      type: object
      description: What a node has measured in the last few seconds, for the placer.
      required: [map, load, flooded, spare_time, peers, dead, buckets, doubts_store, indivisible]
      properties:
        map: {type: integer, format: int64}
        load: {type: integer, format: int64}
        peers: {type: array, items: {$ref: '#/components/schemas/PeerWait'}}
        dead: {type: array, items: {type: string}, description: The runs that it has lately found dead.}
        buckets: {type: array, items: {$ref: '#/components/schemas/BucketWait'}}
        flooded: {type: boolean, description: Writers have lately waited there for room.}
        spare_time: {type: boolean, description: Tasks have lately not had to queue for its threads.}
        withheld: {$ref: '#/components/schemas/Withheld'}
        doubts_store: {type: boolean}
        upload_millis: {type: integer, format: int64}
        indivisible: {type: array, items: {type: string}}
    Withheld:
      type: object
      description: How much of a node's processor time its machine withheld. The high figure is of the last second's worst fifth, and the low one of the rest.
      required: [low_percent, high_percent]
      properties:
        low_percent: {type: integer, format: int32}
        high_percent: {type: integer, format: int32}
    PeerWait:
      type: object
      required: [address, low_millis, high_millis]
      properties:
        address: {type: string}
        low_millis: {type: integer, format: int64}
        high_millis: {type: integer, format: int64}
    BucketWait:
      type: object
      required: [bucket, logs, low_millis, high_millis]
      properties:
        bucket: {type: integer, format: int32}
        logs: {type: integer, format: int32}
        low_millis: {type: integer, format: int64}
        high_millis: {type: integer, format: int64}
    Stalled:
      type: object
      required: [count, oldest]
      properties:
        count: {type: integer, format: int32}
        oldest: {type: array, items: {$ref: '#/components/schemas/Stall'}}
    Stall:
      type: object
      required: [what, since_millis, cause]
      properties:
        what: {type: string}
        since_millis: {type: integer, format: int64}
        cause: {type: string}
    ShardStatus:
      type: object
      required: [id, epoch, serving, position, snapshot_position, tablets, load, rows_per_second, unmerged_bytes, oldest_unmerged_millis]
      properties:
        id: {type: string}
        epoch: {type: integer, format: int64}
        serving: {type: boolean}
        position: {type: integer, format: int64}
        snapshot_position: {type: integer, format: int64}
        tablets: {type: integer, format: int32}
        load: {type: integer, format: int64}
        rows_per_second: {type: integer, format: int64}
        unmerged_bytes: {type: integer, format: int64}
        oldest_unmerged_millis: {type: integer, format: int64}
        problem: {type: string}
        rewrites:
          type: array
          items: {$ref: '#/components/schemas/AwaitedRewrite'}
    AwaitedRewrite:
      type: object
      description: A table that turns some stock readers away until its older files are written again.
      required: [table, waited_millis]
      properties:
        table: {type: string}
        waited_millis: {type: integer, format: int64}
    PoolStatus:
      type: object
      required: [workers, running, committing, triggered, background, failing]
      properties:
        workers: {type: integer, format: int32}
        running: {type: integer, format: int32}
        committing: {type: integer, format: int32}
        triggered: {type: integer, format: int32}
        background: {type: integer, format: int32}
        failing: {type: integer, format: int32}
    ScanRequest:
      type: object
      properties:
        columns: {type: array, items: {type: string}}
        where: {type: string}
        limit: {type: integer, format: int64}
        count: {type: boolean}
        base_only: {type: boolean}
        since: {type: string, description: "An earlier receipt's position, or start. It needs a pinned name."}
        include_replacements: {type: boolean, description: Lets since give rows that have replaced others.}
        changes: {type: boolean, description: 'Lets since read a table with a key: one row for each key that has changed, with _delete true if it has gone.'}
        key: {type: array, items: {type: string}, description: 'In place of where: a value for each column of the primary key. Binary values are Base64.'}
        format: {enum: [jsonl, csv, arrow, files, native, arrow_frames]}
    NewTable:
      type: object
      description: Has one of columns, schema and like.
      required: [table]
      properties:
        table: {$ref: '#/components/schemas/TableName'}
        columns: {type: string}
        schema: {$ref: '#/components/schemas/Schema'}
        tablets: {type: integer, format: int32}
        partition_by: {type: array, items: {type: string}}
        like: {$ref: '#/components/schemas/TableName'}
        key: {type: array, items: {type: string}, description: The columns of the primary key.}
        version_column: {type: string, description: "Of a key's rows, the one with the highest value in this column stands."}
        keep: {enum: [last, first], description: Which of a key's rows stands. The default is last.}
        if_not_exists: {type: boolean, description: 'Answers 200 with the table as it is if the name is taken, unless it lacks the key that is asked for.'}
    Change:
      type: object
      description: Has one change. Adding and widening need a type, and renaming needs to.
      properties:
        add_column: {type: string}
        widen_column: {type: string}
        rename_column: {type: string}
        drop_column: {type: string}
        allow_null: {type: string, description: The required column or field that may be null from now on.}
        set_retention: {$ref: '#/components/schemas/Retention'}
        clear_retention: {type: boolean}
        allow_replace: {type: boolean}
        gain_columns: {type: boolean}
        keep_deletes_millis: {type: integer, format: int64, description: How long a table with a key remembers that a key was deleted.}
        publish_every_merge: {type: boolean}
        publish_like_namespace: {type: boolean, description: Takes the rule publish_every_merge away.}
        sort_by: {type: array, items: {type: string}}
        partition_by: {type: array, items: {type: string}}
        type: {type: string}
        to: {type: string}
        dry_run: {type: boolean, description: Only gives the table as it would be. Not for a change with a type.}
    Page:
      type: object
      description: Pass next as after to get the following page.
      required: [tables]
      properties:
        tables: {type: array, items: {$ref: '#/components/schemas/TableName'}}
        next: {$ref: '#/components/schemas/TableName'}
    Handle:
      type: object
      required: [handle, next_offset]
      properties:
        handle: {type: string}
        next_offset: {type: integer, format: int64}
        cursor: {type: string}
    Triggered:
      type: object
      required: [tablets]
      properties:
        tablets: {type: array, items: {$ref: '#/components/schemas/ProgressReply'}}
    Count:
      type: object
      required: [count]
      properties:
        count: {type: integer, format: int64}
