openapi: 3.0.3
info:
  title: Turntable
  version: "1"
  description: >-
    Append rows to tables through any node, and read them back from any other. Every node
    serves the same API. An Apache Iceberg REST catalog, which has its own description, is at /iceberg.
    Send your token in the header `Authorization: Bearer TOKEN`. Under /v1, a misspelt parameter gets 400, since ignoring it
    would return the wrong rows. So does a body on a DELETE.
  license: {name: Apache-2.0}
security: [{token: []}]

paths:
  /v1/tables:
    get:
      operationId: listTables
      summary: List the tables that the token may read
      parameters:
        - name: dropped
          in: query
          description: List instead the dropped tables that can still be brought back. That list has no pages, and gives each table's generation.
          schema: {type: boolean}
        - name: after
          in: query
          description: List only the tables whose names sort after this. A table that is renamed between two pages may be in both or in neither.
          schema: {type: string}
        - name: limit
          in: query
          description: List at most so many. Without it the list is whole.
          schema: {type: integer, minimum: 1, maximum: 10000}
      responses:
        "200":
          description: The tables.
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties:
                  tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
                  next: {type: string, description: "The `after` of the next page, if there is one."}
                  unreadable: {type: array, items: {type: integer}, description: The ids of tables that are missing here because the catalog's copy of them is damaged.}
            application/vnd.turntable.envelope: {}
        "400": &refused {$ref: "#/components/responses/Refused"}
        "401": *refused
        "403": *refused
        "406": *refused
        "503": &later {$ref: "#/components/responses/Later"}

  /v1/tables/{table}:
    parameters: &table [{$ref: "#/components/parameters/Table"}]
    put:
      operationId: createTable
      parameters: [{$ref: "#/components/parameters/Revision"}]
      summary: Create a table (admin)
      description: 200 means that it was there already with these columns, and 409 that it is there with others.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [columns]
              additionalProperties: false
              properties:
                columns: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Column"}}
                inferred: {type: boolean, description: "Set by `turntable load` when it has inferred the types. It then refuses a value that such a type would change."}
                key: &tableKey {type: array, maxItems: 16, items: {type: string}, description: "The key of a keyed table, which shows one row for each value of these required columns. A row with `_turntable_deleted` removes its key."}
                newest_by: &newestBy {type: string, description: "In a keyed table, the row with the greatest value in this required column wins. Among equals, or without this, the last to land wins."}
      responses:
        "200": &described {$ref: "#/components/responses/Table"}
        "201": *described
        "400": *refused
        "401": *refused
        "403": *refused
        "409": *refused
        "413": *refused
        "429": *later
        "503": *later
    get:
      operationId: describeTable
      summary: Describe a table at its newest version
      responses:
        "200": *described
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "503": *later
    patch:
      operationId: alterTable
      summary: Rename a table, or set its retention rule, its rescue column, its sort order or how it is published (admin)
      description: >-
        Give only one field. To turn `retention`, `rescue`, `sort_by` or `publish` off, set it to null.
        A renamed table keeps its rows, its history and the names of its writes. A rename needs the right on both names, and gets 409 if the new one is taken.
      parameters: &sameGeneration [{$ref: "#/components/parameters/Generation"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                name: {type: string}
                retention: {$ref: "#/components/schemas/Retention"}
                publish: {$ref: "#/components/schemas/Publishing"}
                sort_by: {$ref: "#/components/schemas/SortOrder"}
                rescue: {type: string, nullable: true, description: "An optional json column, which takes each row's unknown fields."}
      responses:
        "200": *described
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "413": *refused
        "428": *refused
        "429": *later
        "503": *later
        "504": &unknown {$ref: "#/components/responses/Unknown"}
    delete:
      operationId: dropTable
      summary: Drop a table (admin)
      description: >-
        From then on the name is 404 on every node, and can be created afresh.
      parameters: *sameGeneration
      responses:
        "204": {description: It is dropped.}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "413": *refused
        "428": *refused
        "429": *later
        "503": *later
        "504": *unknown

  /v1/tables/{table}/undrop:
    parameters: *table
    post:
      operationId: undropTable
      summary: Bring back a dropped table (admin)
      description: >-
        Takes the table that was last dropped under this name, or the one of the generation given, unless it has been erased.
      parameters: *sameGeneration
      requestBody:
        required: false
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                name: {type: string}
      responses:
        "200": *described
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "413": *refused
        "429": *later
        "503": *later
        "504": *unknown

  /v1/tables/{table}/columns/{column}:
    parameters:
      - {$ref: "#/components/parameters/Table"}
      - {name: column, in: path, required: true, schema: {type: string}}
    patch:
      operationId: alterColumn
      summary: Rename or widen a column, or set its unit (admin)
      description: >-
        Give a name, or else a type or a unit. An int can become a long, a float a double, a decimal can get more digits, and a struct more fields at its end.
      parameters: *sameGeneration
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                name: {type: string}
                type: {type: string}
                unit: {type: string, enum: [days, s, ms, us, ns, ""]}
      responses:
        "200": *described
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "413": *refused
        "429": *later
        "503": *later
        "504": *unknown
    delete:
      operationId: dropColumn
      summary: Drop a column (admin)
      description: >-
        No version shows it any more. One that is added later under its name starts empty.
      parameters: [{$ref: "#/components/parameters/Generation"}, {$ref: "#/components/parameters/KeepCopies"}]
      responses:
        "204": {description: It is dropped.}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "413": *refused
        "428": *refused
        "429": *later
        "503": *later
        "504": *unknown

  /v1/tables/{table}/columns:
    parameters: *table
    post:
      operationId: addColumn
      summary: Add an optional column (admin)
      description: 200 means that it was there already with this type, and 409 that it is there with another.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Column"}
      responses:
        "200": *described
        "201": *described
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "413": *refused
        "429": *later
        "503": *later
        "504": *unknown

  /v1/tables/{table}/rows:
    parameters: *table
    post:
      operationId: write
      summary: Append rows, all or none
      description: >-
        Answers once the rows are durable and readable on every node. Name the write with
        Idempotency-Key, or with Turntable-Producer and Turntable-Sequence, and it can be sent
        again to any node at any time without landing twice.
      parameters:
        - name: Idempotency-Key
          in: header
          description: Remembered for at least 15 minutes.
          schema: &name {type: string, pattern: "^[ -~]{1,128}$"}
        - name: Turntable-Producer
          in: header
          description: With Turntable-Sequence, remembered for ever.
          schema: *name
        - name: Turntable-Series
          in: header
          description: In place of Turntable-Producer. A token that is bound to a producer may name any series, which is then that producer's own. Together with Turntable-Producer, it is that producer's own for any token.
          schema: *name
        - name: Turntable-Beside
          in: header
          description: A producer in whose partition Kafka's consumers get this write, whatever its own name is. It has no effect on a keyed table, or before format 6.
          schema: *name
        - &resendable
          name: Turntable-Resendable
          in: header
          description: If true, the receipt has the field resend.
          schema: {type: boolean}
        - name: Turntable-Sequence
          in: header
          description: Counts from 1 for each producer and table. Sequences may arrive in any order.
          schema: {type: integer, format: int64, minimum: 1}
        - {$ref: "#/components/parameters/Generation"}
        - {$ref: "#/components/parameters/Epoch"}
        - &unknownFields
          name: unknown
          in: query
          description: What becomes of a field for which the table has no column. With ignore it is dropped.
          schema: {type: string, enum: [refuse, ignore], default: refuse}
        - &badRows
          name: bad_rows
          in: query
          description: What becomes of a bad row. With divert it is kept as a reject, and the others land. Not for Arrow.
          schema: {type: string, enum: [refuse, divert], default: refuse}
        - &compressed
          name: Content-Encoding
          in: header
          schema: {type: string, enum: [identity, gzip, zstd]}
      requestBody:
        required: true
        description: At most 16 MiB by default, both as sent and once decompressed.
        content:
          application/json:
            schema:
              description: One row, or an array of rows.
              oneOf: [{type: object}, {type: array, minItems: 1, items: {type: object}}]
          application/x-ndjson: {}
          text/csv: {}
          application/vnd.apache.arrow.stream: {}
      responses:
        "200":
          description: The write is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "410": *refused
        "413": *refused
        "415": *refused
        "422": *refused
        "429": *later
        "503": *later
        "504": *unknown
    options:
      operationId: describeWrites
      summary: The columns that a row may have (append, or a token with where)
      description: This describes the table to a writer that may not read it. The answer has the header Turntable-Generation.
      parameters:
        - {name: Prefer, in: header, schema: {type: string}, description: "With return=minimal the answer is 204 and has only that header, which costs the cluster far less."}
      responses:
        "204": {description: The generation alone.}
        "200":
          description: The table's name and columns.
          content:
            application/json:
              schema:
                type: object
                required: [name, columns]
                properties:
                  name: {type: string}
                  inferred: {type: array, items: {type: string}, description: The columns whose types were inferred and not chosen.}
                  landed: {type: boolean, description: "If the request has a write's name in its headers, whether a write of that name has landed."}
                  lost: {type: boolean, description: "That write has kept its name, but a restore has lost some or all of it."}
                  producer: {type: string, description: "The one to which the token is bound, if any."}
                  version: {type: integer, description: The table's newest version.}
                  columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
                  key: *tableKey
                  newest_by: *newestBy
                  rescue: &rescue {type: string, description: The column that takes unknown fields.}
                  earlier_names: &earlierNames
                    {type: object, additionalProperties: {type: string}, description: "From each name that writes may still use, to the column's present one."}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "429": *later
        "503": *later
    delete:
      operationId: deleteRows
      summary: Delete the rows that match, in one version (admin)
      description: >-
        Removes every matching row that was acknowledged before the request began. Earlier versions
        show the rows until they are erased. A repeat under the same Idempotency-Key gets the first answer.
      parameters:
        - name: where
          in: query
          required: true
          description: COLUMN.OP.VALUE, as for a read. All must hold.
          schema: {type: array, minItems: 1, items: {type: string}}
        - name: remove_keys
          in: query
          description: >-
            In a keyed table, a filter on _turntable_version, _turntable_writer or _turntable_arrived gets 400 without this.
            Such a delete removes those rows' keys, and no earlier row comes back.
          schema: {type: boolean, default: false}
        - name: accept_loss
          in: query
          description: >-
            With remove_keys, lets a delete by version land without tombstones if stored bytes are damaged. It gets 503 without this.
            A missing object does not need it.
          schema: {type: boolean, default: false}
        - name: Idempotency-Key
          in: header
          description: Remembered for at least 15 minutes.
          schema: *name
        - $ref: "#/components/parameters/Generation"
        - $ref: "#/components/parameters/KeepCopies"
        - *resendable
      responses:
        "200":
          description: The delete is durable. rows counts those that this version removed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "422": *refused
        "428": *refused
        "429": *later
        "503": *later
        "504": *unknown
    get:
      operationId: read
      summary: Stream the rows of one version
      description: >-
        Sees every write acknowledged before the request began. Accept chooses the format.
        A stream that fails part-way is broken off, never ended as if whole.
        If Accept also names application/vnd.turntable.envelope, the body marks its own end.
      parameters:
        - {$ref: "#/components/parameters/Generation"}
        - name: version
          in: query
          description: Read as of this version, not the newest.
          schema: &count {type: integer, format: int64, minimum: 0}
        - &after
          name: after
          in: query
          description: Only versions above this one. A keyed table then gives every change. Above 0 it needs Turntable-Generation once another table has had this name.
          schema: *count
        - name: where
          in: query
          description: COLUMN.OP.VALUE, with OP one of eq, ne, lt, le, gt and ge; COLUMN.is.null; COLUMN.is_not.null; or COLUMN.in. and a JSON array of up to 1,000 values. All must hold.
          schema: {type: array, items: {type: string}}
        - name: columns
          in: query
          description: Only these columns, in this order, with commas between them. An escaped comma (%2C) is part of a name if a column has that name. _turntable_version gives the version in which each row landed.
            _turntable_key (binary), _turntable_headers (list<struct<key:string,value:binary>>), _turntable_timestamp (timestamptz) and _turntable_partition (int) give the rest of a Kafka record, and are null for other rows.
          explode: false
          schema: {type: array, items: {type: string}}
        - &limit
          name: limit
          in: query
          description: At most so many.
          schema: *count
        - name: newest
          in: query
          description: Of the rows that match, send one for each value of this column, on which there must be a filter with eq or in. Not for keyed tables, or with follow.
          schema: {type: string}
        - name: by
          in: query
          description: With newest, the column whose greatest value wins. A null loses. In a tie, or without by, the last row to land wins.
          schema: {type: string}
        - name: follow
          in: query
          description: Stay open, and send new rows as they land. NDJSON only.
          schema: {type: boolean}
        - name: marks
          in: query
          description: >-
            With follow, send the line {"_turntable_mark": V} whenever all rows up to version V
            have been sent. after=V with Turntable-Generation then carries on exactly, on any node, or gets 410.
            With the header "Turntable-Early-Marks: true" it also has marks before it has caught up.
          schema: {type: boolean}
        - name: as_of
          in: query
          description: In place of version, the newest one whose time in the history is at or before this. The answer is 400 if there is none, and 410 if retention has trimmed it.
          schema: {type: string, format: date-time}
        - name: partial
          in: query
          description: With version or as_of, send the rows that are left if some have been erased. Without it, such a read gets 410.
          schema: {type: boolean}
        - name: from_row
          in: query
          description: >-
            With version, continues a read that was broken off, with the rows from this id on. A read with the
            header "Turntable-Row-Ids: true" has each row's id in a last column, _turntable_row.
          schema: *count
      responses:
        "200":
          description: The rows, in the order in which they landed.
          headers: &versioned
            Turntable-Version:
              description: The version that was read.
              required: true
              schema: *count
            Turntable-Generation:
              description: Send it with a request that continues this read, to be sure of the same table and columns.
              schema: {type: string}
          content:
            application/x-ndjson: {}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.turntable.envelope: {}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "406": *refused
        "409": *refused
        "410": *refused
        "429": *later
        "503": *later

  /v1/tables/{table}/rejects:
    parameters: *table
    get:
      operationId: readRejects
      summary: Stream the records that were acknowledged but could not be rows
      parameters:
        - *after
        - name: where
          in: query
          description: &whereRejects FIELD.OP.VALUE, as for rows, on version, token or received_at. All must hold.
          schema: {type: array, items: {type: string}}
        - name: columns
          in: query
          description: Only these fields. Those of a Kafka record are shown only if they are named.
          explode: false
          schema: {type: array, items: {type: string}}
        - *limit
      responses:
        "200":
          description: The rejects, oldest first.
          headers: *versioned
          content:
            application/x-ndjson:
              schema: {type: array, items: {$ref: "#/components/schemas/Reject"}}
            application/vnd.turntable.envelope: {}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "406": *refused
        "409": *refused
        "429": *later
        "503": *later
    delete:
      operationId: deleteRejects
      summary: Delete the rejects that match, in one version (admin)
      description: It works as a delete of rows does, and their bytes are erased in the same way.
      parameters:
        - name: where
          in: query
          required: true
          description: *whereRejects
          schema: {type: array, minItems: 1, items: {type: string}}
        - name: Idempotency-Key
          in: header
          description: Remembered for at least 15 minutes.
          schema: *name
        - $ref: "#/components/parameters/Generation"
      responses:
        "200":
          description: The delete is durable. rows counts the rejects that this version removed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "422": *refused
        "428": *refused
        "429": *later
        "503": *later
        "504": *unknown

  /v1/tables/{table}/versions:
    parameters: *table
    get:
      operationId: history
      summary: Stream a table's history, oldest first
      parameters: [*after, *limit, {name: offsets, in: query, schema: {type: boolean}, description: "Show each Kafka batch's offset."},
        {name: topic, in: query, schema: {type: string}, description: "The topic whose offsets to show. It is needed once a topic has moved to or from the table."},
        {$ref: "#/components/parameters/Generation"}]
      responses:
        "200":
          description: One Version a line.
          headers: *versioned
          content:
            application/x-ndjson:
              schema: {type: array, items: {$ref: "#/components/schemas/Version"}}
            application/vnd.turntable.envelope: {}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "406": *refused
        "409": *refused
        "410": *refused
        "429": *later
        "503": *later

  /v1/tables/{table}/producers/{producer}:
    parameters: [{$ref: "#/components/parameters/Table"}, {name: producer, in: path, required: true, schema: *name}]
    get:
      operationId: lastSequence
      summary: A producer's highest sequence number (read, or a token that is bound to that producer)
      responses:
        "200":
          description: The highest that has landed, or 0. Lower ones may be missing.
          content:
            application/json:
              schema: {type: object, required: [last_sequence], properties: {last_sequence: {type: integer, format: int64, minimum: 0}}}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "429": *later
        "503": *later

  /v1/tables/{table}/load-notes/{name}:
    parameters: [{$ref: "#/components/parameters/Table"}, {name: name, in: path, required: true, schema: *name}]
    get:
      operationId: getLoadNote
      summary: What `turntable load` has noted about an input (append)
      responses:
        "200":
          description: 'The note, or null. One that the store has damaged reads as `{"damaged": true}`. A token that is bound to a producer has notes of its own.'
          content: &note
            application/json:
              schema: {type: object, required: [note], properties: {note: {nullable: true, description: Any JSON of up to 16 KiB.}}}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "429": *later
        "503": *later
    put:
      operationId: putLoadNote
      summary: Replace a note of `turntable load`, or with null remove it (append)
      requestBody: {required: true, content: *note}
      responses:
        "204": {description: It is durable.}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "413": *refused
        "429": *later
        "503": *later

  /v1/writes:
    post:
      operationId: writeMany
      summary: Send up to 10,000 writes, for any tables
      description: >-
        Each write begins with a line such as {"_turntable_write": {"table": "scans", "key": "K"}}, and its rows follow.
        That line may have producer or series, and sequence, in place of key, and it may have generation.
        Each write lands or fails by itself, in any order, as if it had been sent to its table's rows.
      parameters: [{$ref: "#/components/parameters/Epoch"}, *unknownFields, *badRows, *compressed, *resendable]
      requestBody:
        required: true
        description: At most 16 MiB by default, both as sent and once decompressed.
        content:
          application/x-ndjson: {}
      responses:
        "200":
          description: One line for each write, in order. It is a Receipt with a status of 200, or a Problem, which has retry_after if it is worth another try later.
          content:
            application/x-ndjson: {}
        "400": *refused
        "401": *refused
        "403": *refused
        "413": *refused
        "415": *refused
        "429": *later
        "503": *later

  /v1/cluster:
    get:
      operationId: cluster
      summary: List the live nodes
      responses:
        "200":
          description: The current view.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": *refused
        "401": *refused
        "403": *refused
        "503": *later

  /v1/cluster/finish-upgrade:
    post:
      operationId: finishUpgrade
      summary: Raise the cluster's format to the newest that its nodes have (admin of all tables)
      description: It can't be undone, and is safe to repeat. While some node lacks that format, the answer is 400.
      responses:
        "200":
          description: The view afterwards.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": *refused
        "401": *refused
        "403": *refused
        "503": *later

  /v1/cluster/groups:
    put:
      operationId: raiseGroups
      summary: Raise the number of groups that the tables are divided among (admin of all tables)
      description: Writes go on meanwhile. It is safe to repeat. A lower number than the cluster has gets 400.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [groups]
              properties:
                groups: {type: integer, minimum: 1, maximum: 32}
      responses:
        "200":
          description: The view afterwards.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "400": *refused
        "401": *refused
        "403": *refused
        "429": *later
        "503": *later
        "504": *later

  /v1/status:
    get:
      operationId: status
      summary: What the status page shows
      description: Its shape follows the page, and may change from one release to the next.
      responses:
        "200": {description: The cluster as this node sees it., content: {application/json: {}}}
        "400": *refused
        "401": *refused
        "403": *refused
        "503": *later

  /v1/tokens:
    post:
      operationId: createToken
      parameters: [{$ref: "#/components/parameters/Revision"}]
      summary: Make a token, or all or none of an array (admin of all tables)
      requestBody:
        required: true
        content:
          application/json:
            schema: &tokens
              oneOf:
                - &token {$ref: "#/components/schemas/Token"}
                - {type: array, minItems: 1, maxItems: 1000, items: *token}
      responses:
        "201":
          description: The token, with its secret, which cannot be had again. For an array, an array in the same order.
          content:
            application/json:
              schema: *tokens
        "400": *refused
        "401": *refused
        "403": *refused
        "409": *refused
        "413": *refused
        "429": *later
        "503": *later
        "504": *unknown
    get:
      operationId: listTokens
      summary: List the tokens, without their secrets (admin of all tables)
      parameters:
        - name: after
          in: query
          description: List only the tokens whose names sort after this.
          schema: {type: string}
        - name: limit
          in: query
          description: List at most so many. Without it the list is whole.
          schema: {type: integer, minimum: 1, maximum: 10000}
      responses:
        "200":
          description: The tokens, oldest first. With `after` or `limit` they are in order of name, and `next` is the `after` of the next page, if there is one.
          content:
            application/json:
              schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: *token}, next: {type: string}}}
            application/vnd.turntable.envelope: {}
        "400": *refused
        "401": *refused
        "403": *refused
        "406": *refused
        "503": *later

  /v1/tokens/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: revokeToken
      parameters:
        - $ref: "#/components/parameters/Revision"
        - name: made
          in: query
          description: Also revoke the tokens that this one has made, and theirs. That works even if this one has gone already.
          schema: {type: string, enum: [revoke]}
      summary: Revoke a token (admin of all tables)
      responses:
        "200":
          description: Within five seconds no node accepts it.
          content:
            application/json:
              schema:
                type: object
                required: [revoked]
                properties:
                  revoked: {type: string}
                  made: {type: array, items: {type: string}, description: "The tokens that it has made, and theirs. They go on working, unless made=revoke was given."}
                  spared: {type: array, items: {type: string}, description: "With made=revoke, the descendants of earlier tokens of this name. They go on working, until a new request finds the name free."}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "429": *later
        "503": *later
        "504": *unknown

  /v1/consumers:
    get:
      operationId: listConsumers
      summary: List the Kafka consumer groups whose topics the token may read (read)
      parameters:
        - {name: after, in: query, description: Only groups whose names sort after this., schema: {type: string, maxLength: 1024}}
        - {name: limit, in: query, description: The most groups to show., schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: In the order of their names. `next` is the `after` of the next page, if there is one.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties: {groups: {type: array, items: {$ref: "#/components/schemas/ConsumerGroup"}}, next: {type: string}}
        "400": *refused
        "401": *refused
        "403": *refused
        "429": *later
        "503": *later
  /v1/topics:
    get:
      operationId: listTopics
      summary: List the Kafka topics (admin of all tables)
      responses:
        "200":
          description: In the order of their names.
          content:
            application/json:
              schema: {type: object, required: [topics], properties: {topics: {type: array, items: {$ref: "#/components/schemas/Topic"}}}}
        "400": *refused
        "401": *refused
        "403": *refused
        "429": *later
        "503": *later
  /v1/topics/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string, pattern: "^[a-zA-Z0-9._-]{1,249}$"}}]
    get:
      operationId: getTopic
      summary: Describe a topic (admin of all tables)
      responses:
        "200": &topic {description: The topic., content: {application/json: {schema: {$ref: "#/components/schemas/Topic"}}}}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "429": *later
        "503": *later
    put:
      operationId: setTopic
      parameters: [$ref: "#/components/parameters/Revision"]
      summary: Lead a topic to a table, which must exist unless the topic evolves (admin of all tables)
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Topic"}}}}
      responses:
        "200": *topic
        "201": *topic
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "429": *later
        "503": *later
        "504": *unknown
    delete:
      operationId: deleteTopic
      parameters: [$ref: "#/components/parameters/Revision"]
      summary: Delete a topic, and leave its table (admin of all tables)
      responses:
        "200":
          description: No more batches land through it.
          content: {application/json: {schema: {type: object, required: [deleted], properties: {deleted: {type: string}}}}}
        "400": *refused
        "401": *refused
        "403": *refused
        "404": *refused
        "409": *refused
        "429": *later
        "503": *later
        "504": *unknown

  /healthz:
    get:
      operationId: healthy
      summary: Whether the process lives
      description: >-
        Send the Turntable-Process header of a read's answer to ask about the process that serves that read.
        The answer has "Turntable-Evicted: true" if this node is a working member of the cluster, and that process is not.
      security: []
      responses:
        "200": &ok {description: "Yes.", content: {application/json: {}}}
  /readyz:
    get:
      operationId: ready
      summary: Whether this node takes writes
      security: []
      responses:
        "200": *ok
        "503": *later
  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus
      description: Those that name consumer groups and topics come only with a token that may read all tables.
      security: []
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
  /openapi.json:
    get:
      operationId: openAPI
      summary: This description
      security: []
      responses:
        "200": {description: OpenAPI 3., content: {application/json: {}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "A token, or a JWT from the nodes' --oidc-issuer."}

  parameters:
    Generation:
      name: Turntable-Generation
      in: header
      description: >-
        The value of this header in the answer to a read or a description. If the table has been replaced
        or altered since, the answer is 409 table_altered. A delete, a drop and a new retention rule need it, and get 428 without.
      schema: {type: string}
    KeepCopies:
      name: keep_copies
      in: query
      description: Go on although the same values may stay in the table's rejects or rescue column. Without it, that gets 409 copies_remain.
      schema: {type: boolean}
    Epoch:
      name: Turntable-Epoch
      in: header
      description: >-
        The value of this header in any recent answer. Every request that changes something may have it, and gets
        503 too_late once 48 epochs have passed since.
      schema: {type: integer, format: int64, minimum: 1}
    Revision:
      name: Turntable-Revision
      in: header
      description: The value of this header in the answer to GET /v1/cluster. If the name may have changed hands since, the answer is 409 overtaken.
      schema: {type: integer, format: int64, minimum: 1}
    Table:
      name: table
      in: path
      required: true
      schema: {type: string, pattern: '^([a-z][a-z0-9_]{0,62}\.)?[a-z][a-z0-9_]{0,62}$'}

  responses:
    Table:
      description: The table as it is now.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Table"}
    Refused:
      description: The request is wrong, and changed nothing.
      content: &problem
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Later:
      description: This node is overloaded or draining, or has no quorum. This attempt at a write will never land.
      headers:
        Retry-After: {required: true, schema: *count}
      content: *problem
    Unknown:
      description: It may or may not land. Send it again, unchanged.
      content: *problem

  schemas:
    ConsumerGroup:
      type: object
      required: [name, state, generation, members, positions, lag_rows]
      properties:
        name: {type: string}
        state: {type: string, enum: [Empty, PreparingRebalance, CompletingRebalance, Stable]}
        generation: {type: integer}
        members:
          type: array
          items:
            type: object
            required: [id, client_id, host, partitions]
            properties:
              id: {type: string}
              instance_id: {type: string, description: Only for a static member.}
              client_id: {type: string}
              host: {type: string}
              partitions: {type: object, description: By topic., additionalProperties: {type: array, items: {type: integer}}}
        positions:
          type: array
          description: The committed offsets.
          items:
            type: object
            required: [topic, partition, offset]
            properties:
              topic: {type: string}
              table: {type: string, description: "The one that the topic leads to, if any."}
              partition: {type: integer}
              offset: {type: integer, format: int64}
              lag_rows: {type: integer, format: int64, description: "The partition's rows from that offset on. Absent if the topic leads to no table."}
        lag_rows: {type: integer, format: int64, description: The sum over its positions.}
    Topic:
      type: object
      required: [table]
      properties:
        name: {type: string}
        table: {type: string}
        evolve: {type: boolean, description: "Records may create the table, and add and widen its columns."}
        envelope: {type: string, enum: [debezium], description: "Records are its change events, for a keyed table. A table can have one such topic."}
        source_table: {type: string, description: "The table that those events come from, as `TABLE` or `SCHEMA.TABLE`, if the topic's name does not end with it."}
        keys: {type: string, enum: [object, text, json, binary, framed, none], description: "How the records' keys name a keyed table's rows. Without it, only tombstones whose keys are objects are taken."}
        partitions: {type: integer, description: "Only for a topic that Kafka's tools have made, and only they change it."}
        config: {type: object, additionalProperties: {type: string}, description: "Such a topic's settings that are not at their defaults, such as `retention.ms`. Only Kafka's tools change them."}
    Column:
      type: object
      required: [name, type]
      additionalProperties: false
      properties:
        name:
          type: string
          minLength: 1
          maxLength: 255
          description: >-
            The nodes fill the optional columns `_turntable_writer` (string), `_turntable_arrived` (timestamptz), `_turntable_value` (binary)
            and `_turntable_error` (string), and discard what a write has for them.
        type:
          type: string
          pattern: '^(boolean|int|long|float|double|decimal\(\s*\d+\s*,\s*\d+\s*\)|date|timestamp|timestamptz|string|uuid|binary|json|(struct|list|map)<[\s\S]+>)$'
          example: "struct<zip:string,tags:list<string>,rates:map<string,double>>"
        required: {type: boolean, default: false}
        unit: {type: string, enum: [days, s, ms, us, ns], description: What a number counts since 1970 when it is written for one of the column's dates or times.}
    Table:
      type: object
      required: [name, columns, version, rows]
      properties:
        name: {type: string}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        version: *count
        rows: *count
        generation: {type: string, description: Only of a dropped table.}
        dropped_last: {type: boolean, description: "Of the dropped tables of one name, the one that an undrop takes."}
        rescue: *rescue
        earlier_names: *earlierNames
        key: *tableKey
        newest_by: *newestBy
        rows_at_most: {type: boolean, description: "`rows` also counts some superseded rows of a keyed table."}
        retention: {$ref: "#/components/schemas/Retention"}
        expiry_held: {type: boolean, description: "Only in a GET of one table. The clocks have jumped, so no rows expire until the rule is set again."}
        publish: {$ref: "#/components/schemas/Publishing"}
        sort_by: {$ref: "#/components/schemas/SortOrder"}
        unsorted_rows: {type: integer, description: "Only in a GET of one table with `sort_by`, while the store answers. At most so many of its rows are in no sorted file."}
    SortOrder:
      type: array
      nullable: true
      maxItems: 8
      description: Engines read copies of the table's larger files that are sorted by these columns, or by the `hour`, `day` or `month` of one. A keyed table can't have any.
      items: {type: string}
      example: [day(scanned_at), depot]
    Publishing:
      type: object
      nullable: true
      description: An Iceberg snapshot is published that often while the table changes, and is kept that long, unless erasure needs its rows.
      additionalProperties: false
      required: [every, keep]
      properties:
        every: {type: string, example: 1m, description: At least two epochs.}
        keep: {type: string, example: 7d}
        location: {type: string, readOnly: true, description: "The folder in the bucket whose metadata/version-hint.text leads to the newest snapshot."}
        failure: {type: string, readOnly: true, description: "Only in a GET of one table. Why publishing keeps failing, so that engines which read that folder get old rows."}
    Retention:
      type: object
      nullable: true
      description: Rows whose time in the column is older than keep leave the table. A null never does.
      required: [column, keep]
      additionalProperties: false
      properties:
        column: {type: string, description: "A timestamptz, timestamp or date column."}
        keep: {type: string, example: 90d, description: "In d, h, m or s. An answer gives days as hours."}
    Receipt:
      type: object
      required: [table, version, duplicate]
      properties:
        table: {type: string}
        version: *count
        rows: *count
        rejected: {type: integer, format: int64, description: "Of a write with bad_rows=divert: the rows that became rejects."}
        rejects: {type: integer, format: int64, description: "Of a delete: how many rejects the table held after it."}
        duplicate: {type: boolean, description: "An earlier attempt had landed, in this version."}
        former: {type: boolean, description: "That was in a table which has given up the name since. table is what it is called now."}
        resend: {type: string, description: "With Turntable-Resendable: the generation with which to send the write or the delete again after a restore or a promotion. It ends with a hyphen and the node's time in milliseconds since 1970."}
        uncounted: {type: boolean, description: "In place of rows, which are not known, because that version has left the history."}
    Reject:
      type: object
      description: Without columns= it has version, token, received_at, error and record.
      properties:
        version: *count
        token: {type: string, description: The name of the token that sent it.}
        received_at: {type: string, format: date-time}
        error: {type: string}
        record: {description: "The bytes as sent, in base64, without the line's end. Null for a Kafka tombstone."}
        _turntable_key: {description: "A Kafka record's key, in base64, or null."}
        _turntable_headers: {description: "Its headers in order, each with a key and a value in base64 or null. Null if it did not come from Kafka."}
        _turntable_timestamp: {description: "Its timestamp, in RFC 3339, or null."}
        _turntable_partition: {description: "Its partition, or null."}
    Version:
      type: object
      description: >-
        One step in a table's history. A `checkpoint` is maintenance, and a `settle` takes superseded rows out of a keyed table.
        A change to a column has the column as it is now in `column`, and as it was in `was`; a new unit or field counts as `widen_column`.
        A `rename_table` or `undrop_table` has `name` and `old_name`. A version that removes rows counts them in `removed`.
        An engine's commit is an `append` if it only adds rows, a `delete` if it only removes them, and otherwise an `update`.
        An engine's statement that changes several columns, or comments or properties, is an `edit_table`.
      required: [version, parent, kind, time, ticket, node, writes]
      properties:
        version: *count
        parent: *count
        kind: {type: string, enum: [append, add_column, checkpoint,
          rename_column, widen_column, drop_column, rename_table, drop_table, undrop_table, delete, expire, set_retention, set_rescue, update, edit_table, settle]}
        time: {type: string, format: date-time}
        ticket: {type: string, pattern: '^\d+\.\d+$', description: COUNTER.INCARNATION of the turn that made the version.}
        node: {type: string, description: The node that held that turn.}
        writes:
          type: array
          items:
            type: object
            required: [key, rows]
            properties:
              key: {type: string}
              rows: *count
              rejected: *count
              offset: {type: integer, format: int64, description: "Of a Kafka batch, with offsets=true: the offset of its first record."}
        removed_rejects: *count
        column: {$ref: "#/components/schemas/Column"}
        was: {$ref: "#/components/schemas/Column"}
        steps:
          type: array
          description: What an edit_table did to the columns, in order.
          items:
            type: object
            required: [kind]
            properties:
              kind: {type: string, enum: [add_column, rename_column, widen_column, drop_column]}
              column: {$ref: "#/components/schemas/Column"}
              was: {$ref: "#/components/schemas/Column"}
        name: {type: string}
        old_name: {type: string}
        by: {type: string, description: "The name of the token that asked for it, unless it is an append. The token that is derived from the secret is called first."}
        removed: *count
        key: {type: string, description: Of a delete.}
        older_than: {type: string, description: The time before which an expiry removed rows.}
    Cluster:
      type: object
      required: [view, format, groups, nodes]
      properties:
        view: *count
        format: *count
        groups: *count
        nodes:
          type: array
          items:
            type: object
            required: [name, incarnation, url, newest_format]
            properties:
              name: {type: string}
              incarnation: *count
              url: {type: string}
              kafka: {type: string, description: "HOST:PORT for Kafka producers, if the node has that door"}
              zone: {type: string, description: "Its --zone, if it has one"}
              memory: {type: integer, description: "How many bytes it may use"}
              newest_format: *count
    Token:
      type: object
      required: [name, right]
      properties:
        name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
        right: {type: string, enum: [read, append, write, admin], description: "write is read and append together, and admin includes them all."}
        tables: {type: array, minItems: 1, items: {type: string}, description: Left out for all tables.}
        producer:
          type: string
          pattern: "^[ -~]{1,128}$"
          description: The only producer under which the token may number its writes. Its idempotency keys are that producer's own.
        expires_at: {type: string, format: date-time, description: From then on the token is as if revoked. Left out for never.}
        created: {type: string, format: date-time, readOnly: true}
        quota:
          type: object
          required: [bytes_per_second]
          properties: {bytes_per_second: {type: integer, minimum: 1}}
          description: What the token may write to the whole cluster. Left out for no limit.
        where:
          type: object
          required: [column, value]
          properties: {column: {type: string}, value: {type: string, minLength: 1, maxLength: 256}}
          description: Confines the token to the rows with this value in this column. Whatever could touch or show other rows gets 403. Left out for all rows.
        made_by: {type: string, readOnly: true, description: The name of the token that made this one. Left out if that was not recorded.}
        token: {type: string, readOnly: true, description: What a client sends as its bearer token.}
    Problem:
      type: object
      description: An error, as `application/problem+json` (RFC 9457). Programs should go by `code`, and show people `detail`.
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum:
            [invalid_request, incomplete_body, unauthorized, forbidden, row_forbidden, other_token, table_not_found, not_found,
             method_not_allowed, table_exists, column_exists, column_not_found, table_altered, catalog_full,
             body_too_large, unsupported_media_type, needs_http_1_1, too_late, key_forgotten, revocation_not_noted, overtaken, later_row, table_erased, generation_required, copies_remain,
             key_reused, version_expired, token_not_found, token_exists, topic_not_found, overloaded, quota_exceeded, unavailable, outcome_unknown]
          x-enumDescriptions:
            invalid_request: Correct the request. A bad row is named by its line or item, and its column. A path with `//`, `.` or `..` is refused, and never redirected.
            incomplete_body: The body was cut off or came too slowly. Send it again.
            column_not_found: The table does not have the column that the path names.
            unauthorized: The token is missing, wrong, expired or revoked.
            forbidden: The token lacks the right for this request.
            row_forbidden: A row is outside the token's `where`, or is a bad row that such a token can't divert. Correct it. The token may write other rows.
            other_token: A token with another producer or `where` has begun this series. Finish it with a token like that one.
            catalog_full: The catalog has no room for more tables, columns or tokens. A write of rows never gets this.
            table_not_found: Create the table, or correct its name.
            token_not_found: No token has this name.
            topic_not_found: No topic has this name.
            not_found: Correct the path.
            method_not_allowed: The `Allow` header lists the path's methods.
            table_exists: The name belongs to a table with other columns, or is not free for a rename.
            column_exists: The name belongs to a column of another type, or is not free for a rename.
            token_exists: Revoke that token first, or choose another name.
            table_altered: The table has changed since the `Turntable-Generation` that you sent. Or you sent none, and the request may be meant for a former table of this name.
            generation_required: The request can remove rows or values, so it needs `Turntable-Generation`. The answer has that header for the table as it is now.
            copies_remain: The values may also be in rejects or in the rescue column. Remove those first, or send `keep_copies=true`.
            overtaken: The name may have changed hands since the `Turntable-Revision` that you sent.
            later_row: A write that is sent again with its receipt would replace a later change to one of its keys.
            table_erased: The table of this `Turntable-Generation` has been erased, so nobody can tell whether the write had landed in it.
            version_expired: Rows of that version have been erased, or retention has trimmed it. Ask for a later one, or read with `partial=true`.
            body_too_large: Split the write.
            unsupported_media_type: Set `Content-Type`. By itself, `curl -d` sends that of a form.
            needs_http_1_1: The request came in HTTP/1.0, probably from a proxy, and is for a follower or for over 4 MiB. Have the proxy use HTTP/1.1, or ask for an envelope.
            key_reused: This name belongs to a write with another body, or to one that a restore has partly lost. Give each new write a new name.
            quota_exceeded: The token is over its quota, on all nodes. Wait for `Retry-After`.
            overloaded: Try another node now, or this one after `Retry-After`.
            unavailable: This node cannot serve the request now. Try another, or this one after `Retry-After`.
            too_late: The request was under way for too long. Send it again if its first attempt was less than 15 minutes ago. Otherwise, check first whether that has landed.
            key_forgotten: The write was under way for so long that its key may be forgotten, or the key was used for another body over half an hour ago, or a restore without the former secret can no longer tell its repeats. Act as for `too_late`.
            outcome_unknown: The request may or may not land. Send it again under the same name, to any node.
            revocation_not_noted: The catalog has the revocation but the store does not, so a rollback or a restore could undo it. List the tokens once the store is back, and revoke this one again if it is there.
        detail: {type: string}
        outcome: {type: string, enum: [not_written, unknown], description: "For a write or a delete of rows, unknown with a 504 and otherwise not_written. That speaks only for this attempt."}
