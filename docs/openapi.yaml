openapi: 3.1.0
info:
  title: bordermine
  version: "1"
  description: >-
    Operations tagged `coordinator` are served at every query URL, and those tagged `site` at the URL of a site's
    primary. Either may answer with a 307 redirect. query-api.md and ingestion-api.md give the semantics.
servers:
  - url: http://127.0.0.1:7400
security:
  - token: []
  - {}
paths:
  /v1/queries:
    post:
      tags: [coordinator]
      summary: Stream approximate answers, then the exact answer or an error
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}
      responses:
        "200":
          description: One object a line
          content:
            application/x-ndjson:
              schema:
                oneOf: [{$ref: "#/components/schemas/Answer"}, {$ref: "#/components/schemas/Heartbeat"}, {$ref: "#/components/schemas/Error"}]
        default: {$ref: "#/components/responses/Error"}
  /v1/results/{resultId}:
    get:
      tags: [coordinator]
      summary: Download the itemsets of an answer
      parameters:
        - {$ref: "#/components/parameters/resultId"}
        - {$ref: "#/components/parameters/format"}
        - {$ref: "#/components/parameters/offset"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/names"}
        - {$ref: "#/components/parameters/metadata"}
        - {$ref: "#/components/parameters/order"}
        - {$ref: "#/components/parameters/kind"}
        - {$ref: "#/components/parameters/minLength"}
        - {$ref: "#/components/parameters/maxLength"}
        - {$ref: "#/components/parameters/include"}
        - {$ref: "#/components/parameters/exclude"}
        - {$ref: "#/components/parameters/includeCategory"}
        - {$ref: "#/components/parameters/excludeCategory"}
        - {$ref: "#/components/parameters/search"}
        - {name: sort, in: query, schema: {$ref: "#/components/schemas/ItemsetSort"}}
        - {name: packed, in: query, description: The clients' encoding of a tree, schema: {type: boolean, default: false}}
        - {name: keep, in: query, description: This packed tree will be a base, schema: {type: boolean, default: false}}
        - {name: base, in: query, description: The resultId of a kept tree, schema: {type: string}}
        - {name: values, in: query, schema: {type: boolean, default: false}}
        - {name: exactOnly, in: query, description: Fail with SITE_UNREACHABLE instead of returning partial values, schema: {type: boolean, default: false}}
        - {name: timeoutMs, in: query, description: The time in which the sites must sum the values, schema: {type: integer, minimum: 1, default: 300000}}
      responses:
        "200":
          description: Itemsets by descending count or estimate
          headers:
            X-Total-Count: {description: Matching itemsets before paging, schema: {type: integer}}
            X-Unvalued-Basket-Count: {description: Only with values, schema: {type: integer}}
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Itemset"}}
            text/csv: {}
            text/plain: {}
            application/vnd.apache.parquet: {}
            application/vnd.apache.arrow.stream: {}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [coordinator]
      summary: The same as GET, for parameters that are too long for a URL
      parameters: [{$ref: "#/components/parameters/resultId"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, description: The URL parameters of GET}}}
      responses:
        "200": {$ref: "#/paths/~1v1~1results~1%7BresultId%7D/get/responses/200"}
        default: {$ref: "#/components/responses/Error"}
  /v1/results/{resultId}/rules:
    get:
      tags: [coordinator]
      summary: Generate the association rules of an answer
      parameters:
        - {$ref: "#/components/parameters/resultId"}
        - {$ref: "#/components/parameters/format"}
        - {$ref: "#/components/parameters/offset"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/names"}
        - {$ref: "#/components/parameters/metadata"}
        - {$ref: "#/components/parameters/order"}
        - {$ref: "#/components/parameters/kind"}
        - {$ref: "#/components/parameters/minLength"}
        - {$ref: "#/components/parameters/maxLength"}
        - {$ref: "#/components/parameters/include"}
        - {$ref: "#/components/parameters/exclude"}
        - {$ref: "#/components/parameters/includeCategory"}
        - {$ref: "#/components/parameters/excludeCategory"}
        - {$ref: "#/components/parameters/search"}
        - {name: minConfidence, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: minLift, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: maxLift, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: maxPValue, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: minLeverage, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: minConviction, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: antecedent, in: query, schema: {type: array, items: {type: string}}}
        - {name: consequent, in: query, schema: {type: array, items: {type: string}}}
        - {name: maxAntecedentLength, in: query, schema: {type: integer, minimum: 1}}
        - {name: basket, in: query, schema: {type: array, items: {type: string}}}
        - {name: maxConsequentLength, in: query, schema: {type: integer, minimum: 1}}
        - {name: sort, in: query, schema: {enum: [support, confidence, lift, leverage, conviction, adjustedLift, value, basketValue], default: lift}}
        - {name: values, in: query, schema: {type: boolean, default: false}}
        - {name: adjustedLift, in: query, schema: {type: boolean, default: false}}
        - {name: exactOnly, in: query, description: Fail with SITE_UNREACHABLE instead of returning intervals, schema: {type: boolean, default: false}}
        - {name: timeoutMs, in: query, description: The time in which the sites must count the subsets, schema: {type: integer, minimum: 1, default: 300000}}
      responses:
        "200":
          description: Rules in descending order of `sort`
          headers:
            X-Result-Status: {description: Whether the rules are intervals, schema: {enum: [exact, approximate]}}
            X-Unvalued-Basket-Count: {description: Only with values, schema: {type: integer}}
          content:
            application/x-ndjson:
              schema:
                oneOf: [{$ref: "#/components/schemas/Rule"}, {$ref: "#/components/schemas/ApproximateRule"}]
            text/csv: {}
            text/plain: {}
            application/vnd.apache.parquet: {}
            application/vnd.apache.arrow.stream: {}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [coordinator]
      summary: The same as GET, for parameters that are too long for a URL
      parameters: [{$ref: "#/components/parameters/resultId"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, description: The URL parameters of GET}}}
      responses:
        "200": {$ref: "#/paths/~1v1~1results~1%7BresultId%7D~1rules/get/responses/200"}
        default: {$ref: "#/components/responses/Error"}
  /v1/results/{resultId}/substitutes:
    get:
      tags: [coordinator]
      summary: Read the result of POST /v1/substitutes
      parameters:
        - {$ref: "#/components/parameters/resultId"}
        - {$ref: "#/components/parameters/format"}
        - {$ref: "#/components/parameters/offset"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/names"}
        - {$ref: "#/components/parameters/metadata"}
        - {name: order, in: query, schema: {enum: [asc, desc], default: asc}}
        - {$ref: "#/components/parameters/kind"}
        - {$ref: "#/components/parameters/minLength"}
        - {$ref: "#/components/parameters/maxLength"}
        - {$ref: "#/components/parameters/include"}
        - {$ref: "#/components/parameters/exclude"}
        - {$ref: "#/components/parameters/includeCategory"}
        - {$ref: "#/components/parameters/excludeCategory"}
        - {$ref: "#/components/parameters/search"}
        - {name: maxPValue, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: sort, in: query, schema: {$ref: "#/components/schemas/SubstituteSort"}}
      responses:
        "200":
          description: One page; X-Total-Count has the number of all matches
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/Substitute"}
            text/csv: {}
            text/plain: {}
            application/vnd.apache.parquet: {}
            application/vnd.apache.arrow.stream: {}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [coordinator]
      summary: The same as GET, for parameters that are too long for a URL
      parameters: [{$ref: "#/components/parameters/resultId"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, description: The URL parameters of GET}}}
      responses:
        "200": {$ref: "#/paths/~1v1~1results~1%7BresultId%7D~1substitutes/get/responses/200"}
        default: {$ref: "#/components/responses/Error"}
  /v1/substitutes:
    post:
      tags: [coordinator]
      summary: Count each frequent item together with one item
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SubstitutesRequest"}}}
      responses:
        "200":
          description: One object a line
          content:
            application/x-ndjson:
              schema:
                oneOf: [{$ref: "#/components/schemas/Substitutes"}, {$ref: "#/components/schemas/Heartbeat"}, {$ref: "#/components/schemas/Error"}]
        default: {$ref: "#/components/responses/Error"}
  /v1/counts:
    post:
      tags: [coordinator]
      summary: Count itemsets in total and per site
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CountRequest"}}}
      responses:
        "200":
          description: Exact counts at a fresh cut
          content: {application/json: {schema: {$ref: "#/components/schemas/Counts"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/trends:
    post:
      tags: [coordinator]
      summary: Compute the measures of one rule in each group of baskets
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TrendRequest"}}}
      responses:
        "200":
          description: One line
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Trend"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/watch:
    post:
      tags: [coordinator]
      summary: Stream the itemsets that become or cease to be frequent
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WatchRequest"}}}
      responses:
        "200":
          description: One object a line
          content:
            application/x-ndjson:
              schema:
                oneOf: [{$ref: "#/components/schemas/WatchEvent"}, {$ref: "#/components/schemas/Heartbeat"}, {$ref: "#/components/schemas/Error"}]
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog:
    get:
      tags: [coordinator]
      summary: Read the item catalog
      responses:
        "200":
          description: The catalog
          content: {application/json: {schema: {$ref: "#/components/schemas/Catalog"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      tags: [coordinator]
      summary: Replace the item catalog (catalog or administrator token)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Catalog"}}}
      responses:
        "200":
          description: The catalog is durable
          content: {application/json: {schema: {$ref: "#/components/schemas/CatalogReply"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/comparisons:
    post:
      tags: [coordinator]
      summary: Compare the frequent itemsets of two scopes
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ComparisonRequest"}}}
      responses:
        "200":
          description: One object a line
          content:
            application/x-ndjson:
              schema:
                oneOf: [{$ref: "#/components/schemas/Comparison"}, {$ref: "#/components/schemas/Heartbeat"}, {$ref: "#/components/schemas/Error"}]
        default: {$ref: "#/components/responses/Error"}
  /v1/site-groups:
    get:
      tags: [coordinator]
      summary: List the site groups
      responses:
        "200":
          description: The groups, by name
          content: {application/json: {schema: {$ref: "#/components/schemas/SiteGroups"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/site-groups/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      tags: [coordinator]
      summary: Read a site group
      responses:
        "200":
          description: The group
          content: {application/json: {schema: {$ref: "#/components/schemas/SiteGroup"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      tags: [coordinator]
      summary: Create or replace a site group (administrator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SiteGroup"}}}
      responses:
        "200":
          description: The group is durable
          content: {application/json: {schema: {$ref: "#/components/schemas/SiteGroup"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [coordinator]
      summary: Delete a site group (administrator)
      responses:
        "200":
          description: The group does not exist
          content: {application/json: {schema: {$ref: "#/components/schemas/DeleteReply"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/saved-results:
    get:
      tags: [coordinator]
      summary: List the saved results
      responses:
        "200":
          description: The results, by name, without cut and membership
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedResults"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/saved-results/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      tags: [coordinator]
      summary: Describe a saved result
      responses:
        "200":
          description: The saved result
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedResult"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      tags: [coordinator]
      summary: Save a result
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SaveRequest"}}}
      responses:
        "200":
          description: The result is durable
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedResult"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [coordinator]
      summary: Delete a saved result
      responses:
        "200":
          description: The result does not exist
          content: {application/json: {schema: {$ref: "#/components/schemas/DeleteReply"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/saved-results/{name}/itemsets:
    get:
      tags: [coordinator]
      summary: The itemsets of the result that has this name, with the parameters of /v1/results/{resultId}
      parameters: [{$ref: "#/components/parameters/name"}]
      responses:
        "200": {$ref: "#/paths/~1v1~1results~1%7BresultId%7D/get/responses/200"}
        default: {$ref: "#/components/responses/Error"}
  /v1/saved-results/{name}/rules:
    get:
      tags: [coordinator]
      summary: The rules of the result that has this name, with the parameters of /v1/results/{resultId}/rules
      parameters: [{$ref: "#/components/parameters/name"}]
      responses:
        "200": {$ref: "#/paths/~1v1~1results~1%7BresultId%7D~1rules/get/responses/200"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      tags: [coordinator]
      summary: List the documents that a backup holds
      responses:
        "200":
          description: The catalog, the site groups and the saved results, by name
          content: {application/json: {schema: {type: object, properties: {documents: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/document:
    get:
      tags: [coordinator]
      summary: Download one document for a backup
      parameters: [{name: name, in: query, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The document with its rows
          content: {application/zip: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      tags: [coordinator]
      summary: Restore one document
      parameters: [{name: replace, in: query, schema: {type: boolean, default: false}}]
      requestBody:
        required: true
        content: {application/zip: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: restored is false if the cluster kept a different document of that name
          content: {application/json: {schema: {type: object, properties: {name: {type: string}, restored: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/levels:
    get:
      tags: [coordinator]
      summary: List the levels of the catalog
      responses:
        "200":
          description: The levels, by name
          content: {application/json: {schema: {$ref: "#/components/schemas/CatalogLevels"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/search:
    get:
      tags: [coordinator]
      summary: Find items or the values of a level by name
      parameters:
        - {name: text, in: query, schema: {type: string}}
        - {name: code, in: query, schema: {type: array, items: {type: string}}}
        - {name: level, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 20}}
      responses:
        "200":
          description: The best matches
          content: {application/json: {schema: {$ref: "#/components/schemas/CatalogMatches"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      tags: [coordinator]
      summary: Read the health of every site
      responses:
        "200":
          description: The leader's view
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/membership:
    get:
      tags: [coordinator]
      summary: Read the sites, their nodes and the log of changes
      responses:
        "200":
          description: The membership
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/membership/sites/{site}:
    parameters: [{$ref: "#/components/parameters/site"}]
    put:
      tags: [coordinator]
      summary: Add a site (administrator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SiteAddition"}}}
      responses:
        "200":
          description: The new membership
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [coordinator]
      summary: Retire a site (administrator)
      responses:
        "200":
          description: The new membership
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/membership/sites/{site}/replace:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      tags: [coordinator]
      summary: Move a running copy to a spare, or replace a lost node (administrator)
      description: >-
        The reply follows the move. A replacement for a copy must be running. If the site waits for the node, its membership ends;
        503 means that it was heard in the last 5 s, that the other disks lack a known write, or that the site makes no progress.
        400 means that the site waits for a copy that was only to be handed over.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NodeReplacement"}}}
      responses:
        "200":
          description: The new membership
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/settings:
    get:
      tags: [coordinator]
      summary: Read the settings that the coordinators store
      responses:
        "200":
          description: The settings
          content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [coordinator]
      summary: Change the given settings (administrator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
      responses:
        "200":
          description: The settings after the change
          content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade/finalize:
    post:
      tags: [coordinator]
      summary: End a rolling upgrade (administrator); 412 names the nodes that prevent it
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties: {ignoreOffline: {type: boolean, default: false}}
      responses:
        "200":
          description: The release and the version of its formats
          content: {application/json: {schema: {type: object, properties: {version: {type: string}, clusterVersion: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/site-tokens/{site}:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      tags: [coordinator]
      summary: Restrict the request's token to one site (administrator, or a token of several sites); 412 until an upgrade from 0.5.0 is finalized
      responses:
        "200":
          description: A token that is valid only at that site, until the request's token ends
          content: {application/json: {schema: {type: object, properties: {token: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/membership/confirm-cut:
    post:
      tags: [coordinator]
      summary: Accept the stored cut without waiting for absent sites (administrator)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                formerDisksDeleted:
                  type: boolean
                  default: false
                  description: States that no former host keeps a coordinator's data directory
                acceptLowerCut:
                  type: array
                  items: {type: string}
                  description: The absent sites that may go backwards, if the coordinators know that their disks are old or empty
      responses:
        "200":
          description: The membership
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/membership/confirm-state:
    post:
      tags: [coordinator]
      summary: End the refusal or the warning after lost changes (administrator)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                acceptLossOf:
                  type: array
                  items: {type: string, enum: [sites, replaced-machines, settings, catalog, site-groups, saved-results]}
                  description: The parts that may differ from the lost state
      responses:
        "200":
          description: The membership
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/membership/sites/{site}/restore:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      tags: [coordinator]
      summary: Accept a site that was restored to before its published sequence (administrator)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                joinedVersion:
                  type: integer
                  minimum: 1
                  description: The site's value before the restore. If it has risen, the request is a repeat, and changes nothing.
      responses:
        "200":
          description: The new membership
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        default: {$ref: "#/components/responses/Error"}
  /:
    get:
      tags: [coordinator]
      summary: Open the web console
      security: []
      responses:
        "200": {description: The page, content: {text/html: {}}}
  /console/{file}:
    get:
      tags: [coordinator]
      summary: Read a static file of the web console
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: The file}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/batches/{batchId}:
    parameters:
      - {$ref: "#/components/parameters/site"}
      - {name: batchId, in: path, required: true, schema: {type: string}}
    put:
      tags: [site]
      summary: Write a batch of a till or, with operation, of a load
      parameters:
        - {name: date, in: query, description: "YYYY-MM-DD; in a load also none", schema: {type: string}}
        - {$ref: "#/components/parameters/fence"}
        - {name: replace, in: query, schema: {type: boolean, default: false}}
        - {name: checkIdSpellings, in: query, schema: {type: boolean, default: false}}
        - {name: replaceDates, in: query, schema: {type: boolean, default: false}}
        - {name: stage, in: query, schema: {type: boolean, default: false}}
        - {name: parts, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {$ref: "#/components/parameters/dryRun"}
        - {$ref: "#/components/parameters/operation"}
        - {$ref: "#/components/parameters/idFields"}
        - {$ref: "#/components/parameters/source"}
        - {$ref: "#/components/parameters/claim"}
        - {$ref: "#/components/parameters/additional"}
        - {$ref: "#/components/parameters/firstDate"}
        - {$ref: "#/components/parameters/lastDate"}
        - {$ref: "#/components/parameters/allSites"}
        - {$ref: "#/components/parameters/allowEmptyDates"}
        - {$ref: "#/components/parameters/named"}
        - {name: reinstate, in: query, description: An insert or upsert stores receipts in spite of their tombstones, schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/timeZone"}
        - {$ref: "#/components/parameters/dayStart"}
        - {$ref: "#/components/parameters/datedBy"}
        - {$ref: "#/components/parameters/changeDayRule"}
      requestBody:
        description: One basket a line, optionally compressed with gzip
        content:
          text/plain: {schema: {type: string}}
          application/x-ndjson:
            schema:
              oneOf: [{type: array, items: {type: string}}, {$ref: "#/components/schemas/Receipt"}]
      responses:
        "200":
          description: The operation is durable on both copies
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteReply"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [site]
      summary: Expire a batch
      parameters:
        - {name: force, in: query, schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/fence"}
        - {name: ignore, in: query, schema: {type: array, items: {type: string}}}
        - {name: dryRun, in: query, schema: {type: boolean, default: false}}
        - {name: ignorePrefix, in: query, schema: {type: array, items: {type: string}}}
      responses:
        "200":
          description: The operation is durable on both copies
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteReply"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      tags: [site]
      summary: Read the last operation of a batch
      parameters: [{$ref: "#/components/parameters/current"}]
      responses:
        "200":
          description: One line
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/LogEntry"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/batches:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      tags: [site]
      summary: List the unexpired batches, or the expired ones
      parameters:
        - {name: fromDate, in: query, schema: {type: string, format: date}}
        - {name: toDate, in: query, schema: {type: string, format: date}}
        - {name: prefix, in: query, schema: {type: array, items: {type: string}}}
        - {name: expired, in: query, schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/current"}
      responses:
        "200":
          description: One batch a line
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/LogEntry"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/loads/check:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      tags: [site]
      summary: Get the refusal of a load, or its action for each partition, without writing
      parameters:
        - {$ref: "#/components/parameters/operation"}
        - {$ref: "#/components/parameters/idFields"}
        - {$ref: "#/components/parameters/source"}
        - {$ref: "#/components/parameters/claim"}
        - {$ref: "#/components/parameters/additional"}
        - {$ref: "#/components/parameters/firstDate"}
        - {$ref: "#/components/parameters/lastDate"}
        - {$ref: "#/components/parameters/allSites"}
        - {$ref: "#/components/parameters/allowEmptyDates"}
        - {$ref: "#/components/parameters/named"}
        - {$ref: "#/components/parameters/timeZone"}
        - {$ref: "#/components/parameters/dayStart"}
        - {$ref: "#/components/parameters/datedBy"}
        - {$ref: "#/components/parameters/changeDayRule"}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/LoadInput"}}}
      responses:
        "200":
          description: The actions, in the order of the request
          content: {application/json: {schema: {$ref: "#/components/schemas/LoadActions"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/partitions:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      tags: [site]
      summary: List the partitions
      parameters:
        - {$ref: "#/components/parameters/firstDate"}
        - {$ref: "#/components/parameters/lastDate"}
      responses:
        "200":
          description: The partitions by date
          content: {application/json: {schema: {$ref: "#/components/schemas/Partitions"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [site]
      summary: Expire dates or sources
      parameters:
        - {$ref: "#/components/parameters/firstDate"}
        - {$ref: "#/components/parameters/lastDate"}
        - {$ref: "#/components/parameters/dryRun"}
        - {$ref: "#/components/parameters/fence"}
        - {name: allDates, in: query, schema: {type: boolean, default: false}}
        - {name: source, in: query, schema: {type: array, items: {type: string}}}
        - {name: force, in: query, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The expiries are durable on both copies
          content: {application/json: {schema: {$ref: "#/components/schemas/PartitionExpiry"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/fence:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      tags: [site]
      summary: Get the fence with which a write cannot undo a later one
      parameters:
        - {name: loadId, in: query, description: A random number that the requests of one load share, schema: {type: integer}}
      responses:
        "200":
          description: The value for the parameter fence
          content: {application/json: {schema: {type: object, properties: {fence: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/day-rule:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      tags: [site]
      summary: Read the rule that gives a time its business date
      responses:
        "200":
          description: The stored rule, or the default
          content: {application/json: {schema: {$ref: "#/components/schemas/DayRule"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/adoptions:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      tags: [site]
      summary: State that the batches from fromDate on have the right site and date
      parameters:
        - {$ref: "#/components/parameters/fence"}
        - {$ref: "#/components/parameters/firstDate"}
        - {$ref: "#/components/parameters/idFields"}
        - {$ref: "#/components/parameters/dryRun"}
      responses:
        "200":
          description: What was newly confirmed
          content: {application/json: {schema: {$ref: "#/components/schemas/Adoption"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/erasures:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      tags: [site]
      summary: Remove a receipt from every file; 404 if there is none, and 412 if a similar id remains
      parameters:
        - {name: receipt, in: query, required: true, schema: {type: string}, description: "With several fields, NAME=VALUE,NAME=VALUE"}
        - {name: allDates, in: query, description: "Needed, or both dates, for an id that several dates have", schema: {type: boolean}}
        - {$ref: "#/components/parameters/fence"}
        - {$ref: "#/components/parameters/firstDate"}
        - {$ref: "#/components/parameters/lastDate"}
        - {$ref: "#/components/parameters/dryRun"}
      responses:
        "200":
          description: No running node has its items
          content:
            application/json:
              schema:
                type: object
                properties:
                  basketCount: {type: integer, description: The baskets that have left the window}
                  dates: {type: array, description: One for each erased receipt, items: {type: [string, "null"], format: date}}
                  offlineNodes: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/log:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      tags: [site]
      summary: List the committed operations
      parameters:
        - {name: from, in: query, schema: {type: integer, default: 1}}
        - {$ref: "#/components/parameters/current"}
      responses:
        "200":
          description: One operation a line
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/LogEntry"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/clock/confirm:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      tags: [site]
      summary: Resume automatic expiry after a clock jump (site administrator)
      responses:
        "200":
          description: The accepted time
          content: {application/json: {schema: {$ref: "#/components/schemas/ClockReply"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/retained:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      tags: [site]
      summary: List the batches that are kept after their automatic expiry
      parameters:
        - {name: fromDate, in: query, schema: {type: string, format: date}}
        - {name: toDate, in: query, schema: {type: string, format: date}}
      responses:
        "200":
          description: The retained amount of each date
          content: {application/json: {schema: {$ref: "#/components/schemas/RetainedDates"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [site]
      summary: Purge retained batches (site administrator)
      parameters:
        - {name: fromDate, in: query, schema: {type: string, format: date}}
        - {name: toDate, in: query, schema: {type: string, format: date}}
        - {$ref: "#/components/parameters/fence"}
        - {name: allDates, in: query, description: Needed without toDate, schema: {type: boolean}}
      responses:
        "200":
          description: The purged batches
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionReply"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/retained/reinsert:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      tags: [site]
      summary: Count the retained batches again whose dates are inside the window (site administrator)
      parameters:
        - {name: fromDate, in: query, schema: {type: string, format: date}}
        - {name: toDate, in: query, schema: {type: string, format: date}}
      responses:
        "200":
          description: The reinserted batches
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionReply"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/endpoints:
    get:
      tags: [coordinator, site]
      summary: List the endpoints of this process
      responses:
        "200":
          description: The endpoints
          content: {application/json: {schema: {$ref: "#/components/schemas/Endpoints"}}}
        default: {$ref: "#/components/responses/Error"}
  /health/live:
    get:
      tags: [coordinator, site]
      summary: Check that this process answers, even while it waits for others
      security: []
      responses:
        "200": {description: The process runs}
  /health/ready:
    get:
      tags: [coordinator, site]
      summary: Check that this process has caught up
      security: []
      responses:
        "200": {description: The process is ready}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      tags: [coordinator, site]
      summary: Read Prometheus metrics
      responses:
        "200": {description: The text exposition format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A local cluster needs no token.}
  responses:
    Error:
      description: A failure. After a 503, repeat the request.
      headers:
        Retry-After: {description: Seconds to wait after a 503, schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  parameters:
    operation: {name: operation, in: query, schema: {enum: [insert, upsert, create, append, claim, overwrite]}}
    idFields: {name: idFields, in: query, example: "till,receipt", schema: {type: string}}
    source: {name: source, in: query, schema: {type: string}}
    claim: {name: claim, in: query, schema: {type: string}}
    additional: {name: additional, in: query, schema: {type: boolean, default: false}}
    firstDate: {name: fromDate, in: query, schema: {type: string, format: date}}
    lastDate: {name: toDate, in: query, schema: {type: string, format: date}}
    allSites: {name: allSites, in: query, schema: {type: boolean, default: false}}
    allowEmptyDates: {name: allowEmptyDates, in: query, schema: {type: boolean, default: false}}
    fence: {name: fence, in: query, schema: {type: string}}
    named: {name: named, in: query, schema: {type: boolean, default: false}}
    timeZone: {name: timeZone, in: query, schema: {type: string}}
    dayStart: {name: dayStart, in: query, example: "04:00", schema: {type: string}}
    datedBy: {name: datedBy, in: query, schema: {type: string, enum: [date, time]}}
    changeDayRule: {name: changeDayRule, in: query, schema: {type: boolean, default: false}}
    dryRun: {name: dryRun, in: query, schema: {type: boolean, default: false}}
    site: {name: site, in: path, required: true, schema: {type: string}}
    current: {name: current, in: query, schema: {type: boolean, default: false}}
    name: {name: name, in: path, required: true, schema: {type: string, maxLength: 100}}
    resultId: {name: resultId, in: path, required: true, schema: {type: string}}
    format: {name: format, in: query, schema: {enum: [ndjson, csv, excel, parquet, arrow, tree, table], default: ndjson}}
    offset: {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 0}}
    names: {name: names, in: query, schema: {type: boolean, default: false}}
    metadata: {name: metadata, in: query, schema: {type: boolean, default: false}}
    order: {name: order, in: query, schema: {enum: [desc, asc], default: desc}}
    kind: {name: kind, in: query, schema: {enum: [all, closed, maximal], default: all}}
    minLength: {name: minLength, in: query, schema: {type: integer, minimum: 1}}
    maxLength: {name: maxLength, in: query, schema: {type: integer, minimum: 1}}
    include: {name: include, in: query, schema: {type: array, items: {type: string}}}
    exclude: {name: exclude, in: query, schema: {type: array, items: {type: string}}}
    includeCategory: {name: includeCategory, in: query, schema: {type: array, items: {type: string}}}
    excludeCategory: {name: excludeCategory, in: query, schema: {type: array, items: {type: string}}}
    search: {name: search, in: query, schema: {type: string}}
  schemas:
    Decimal: {type: [number, string], description: A number or a percentage, examples: [0.0005, "0.05%"]}
    CountsBySite: {type: object, additionalProperties: {type: integer, format: int64}}
    Selection:
      type: object
      properties:
        minSupport: {$ref: "#/components/schemas/Decimal"}
        minCount: {type: integer, format: int64, minimum: 1}
        names: {type: boolean, default: false}
        kind: {enum: [all, closed, maximal], default: all}
        minLength: {type: integer, minimum: 1}
        maxLength: {type: integer, minimum: 1}
        include: {type: array, items: {type: string}}
        exclude: {type: array, items: {type: string}}
        includeCategory: {type: array, items: {type: string}}
        excludeCategory: {type: array, items: {type: string}}
        search: {type: string}
        scope: {$ref: "#/components/schemas/Scope"}
    Query:
      description: Needs minSupport or minCount, but not both, or topK.
      allOf: [{$ref: "#/components/schemas/Selection"}]
      properties:
        topK: {type: integer, minimum: 1}
        limit: {type: integer, minimum: 0, default: 1000}
        timeoutMs: {type: integer, minimum: 1, default: 300000}
        allowLag: {enum: [none, slow, unreachable], default: slow}
        exactOnly: {type: boolean, default: false}
        values: {type: boolean, default: false}
        stopWhenConverged: {type: boolean, default: false}
        heartbeats: {type: boolean, default: false}
    WatchRequest:
      description: Needs minSupport or minCount, but not both.
      allOf: [{$ref: "#/components/schemas/Selection"}]
      properties:
        resumeToken: {type: string}
        allowLag: {enum: [none, slow, unreachable], default: slow}
    CutFields:
      type: object
      required: [cut, cutAgeMs, membership, basketCount]
      properties:
        cut: {$ref: "#/components/schemas/CountsBySite"}
        cutAgeMs: {type: [integer, "null"]}
        scope: {$ref: "#/components/schemas/Scope"}
        catalogVersion: {type: integer, format: int64, description: Only with a level or itemGroups}
        mixedValues: {type: object, additionalProperties: {type: string}, description: "The level's values that a filtered category contains in part, each with the category that it counts as"}
        membership:
          type: object
          properties:
            version: {type: integer, format: int64}
            siteCount: {type: integer}
            joinedVersions: {$ref: "#/components/schemas/CountsBySite"}
        basketCount: {type: integer, format: int64}
    AnswerFields:
      allOf: [{$ref: "#/components/schemas/CutFields"}]
      required: [minCount, laggingSites, unreachableSites]
      properties:
        basketCountBounds: {$ref: "#/components/schemas/Interval", description: Only if the scope makes basketCount uncertain}
        untaggedBasketCount: {type: integer, format: int64, description: The baskets that lack a tag of the scope}
        untaggedBasketCountBounds: {$ref: "#/components/schemas/Interval"}
        converged: {type: boolean, description: "Only in an approximate answer: whether only its laggingSites, unreachable or late, can improve it"}
        unlistedUpperBound: {type: integer, format: int64, description: Only in an approximate answer}
        progress: {$ref: "#/components/schemas/Progress", description: Only in an answer that does not end its stream}
        stageMillis: {$ref: "#/components/schemas/StageMillis"}
        minCount: {type: integer, format: int64}
        laggingSites: {type: array, items: {type: string}}
        unreachableSites: {type: array, items: {type: string}}
        sitesWithoutBaskets: {type: array, items: {type: string}, description: Only in a scope with dates and without tags}
    Answer:
      allOf: [{$ref: "#/components/schemas/AnswerFields"}]
      required: [status, resultId, itemsetCount, itemsets]
      properties:
        status: {enum: [approximate, exact]}
        resultId: {type: string}
        itemsetCount: {type: integer}
        itemsets: {type: array, items: {$ref: "#/components/schemas/Itemset"}}
        unvaluedBasketCount: {type: integer, format: int64, description: Only in the last answer of a query with values}
        uncountedSites: {type: array, items: {type: string}, description: The sites that partial values lack}
    Values:
      description: Exact decimal sums. The partial ones replace them while a site is unreachable.
      properties:
        value: {type: number}
        basketValue: {type: number}
        partialValue: {type: number}
        partialBasketValue: {type: number}
    Itemset:
      allOf: [{$ref: "#/components/schemas/Values"}]
      description: An exact itemset has count, an approximate one has the bounds and estimate, and a removed one neither.
      type: object
      required: [items]
      properties:
        items: {type: array, items: {type: string}}
        names: {type: array, items: {type: string}}
        count: {type: integer, format: int64}
        lowerBound: {type: integer, format: int64}
        upperBound: {type: integer, format: int64}
        estimate: {type: integer, format: int64}
    Rule:
      allOf: [{$ref: "#/components/schemas/Values"}]
      type: object
      required: [antecedent, consequent, count, antecedentCount, consequentCount, support, confidence, lift, leverage, conviction, pValue]
      properties:
        antecedent: {type: array, items: {type: string}}
        antecedentNames: {type: array, items: {type: string}}
        consequent: {type: array, items: {type: string}}
        consequentNames: {type: array, items: {type: string}}
        count: {type: integer, format: int64}
        antecedentCount: {type: integer, format: int64}
        consequentCount: {type: integer, format: int64}
        support: {type: number}
        confidence: {type: number}
        lift: {type: number}
        adjustedLift: {type: number}
        adjustedLiftEstimate: {type: number, description: Replaces adjustedLift while a site is unreachable}
        leverage: {type: number}
        conviction: {oneOf: [{type: number}, {const: Infinity}, {type: "null"}]}
        pValue: {type: number, description: "Fisher's exact test, one-sided"}
    ApproximateRule:
      allOf: [{$ref: "#/components/schemas/Values"}]
      type: object
      properties:
        adjustedLiftEstimate: {type: number}
      required: [antecedent, consequent, countLowerBound, countUpperBound]
      patternProperties:
        "^(antecedent|consequent)(Names)?$": {type: array, items: {type: string}}
        "^(count|antecedentCount|consequentCount)(Lower|Upper)Bound$": {type: integer, format: int64}
        "^(support|confidence|lift|leverage|conviction|pValue)(Lower|Upper)Bound$":
          oneOf: [{type: number}, {const: Infinity}, {type: "null"}]
    WatchEvent:
      allOf: [{$ref: "#/components/schemas/AnswerFields"}]
      required: [status, resumeToken, added, removed]
      properties:
        status: {enum: [snapshot, change]}
        resumeToken: {type: string}
        added: {type: array, items: {$ref: "#/components/schemas/Itemset"}}
        removed: {type: array, items: {$ref: "#/components/schemas/Itemset"}}
    Stage:
      enum: [checking, confirming, probing, refreshing, counting, waitingForSites, answering, delivering]
    Progress:
      type: object
      required: [stage, completedSiteCount, siteCount]
      properties:
        stage: {$ref: "#/components/schemas/Stage"}
        completedSiteCount: {type: integer}
        siteCount: {type: integer}
    StageMillis:
      description: The wait in each stage. Only in the last line of a stream.
      type: object
      additionalProperties: {type: integer, format: int64}
    Heartbeat:
      type: object
      required: [status]
      properties:
        status: {const: heartbeat}
        progress: {$ref: "#/components/schemas/Progress", description: Not in a watch}
        unreachableSites: {type: array, items: {type: string}, description: The unreachable sites that a watch waits for}
        laggingSites: {type: array, items: {type: string}, description: The reachable but late sites that a watch waits for}
    CountRequest:
      type: object
      required: [itemsets]
      properties:
        itemsets: {type: array, minItems: 1, maxItems: 1000, items: {type: array, items: {type: string}}}
        timeoutMs: {type: integer, minimum: 1, default: 300000}
        allowLag: {enum: [none, slow, unreachable], default: none}
        scope: {$ref: "#/components/schemas/Scope"}
        names: {type: boolean, default: false}
        groupBy: {$ref: "#/components/schemas/GroupBy"}
    GroupBy: {type: string, pattern: "^(day|week|weekday|hour|site|tag:.+)$"}
    CountOrInterval: {oneOf: [{type: integer, format: int64}, {$ref: "#/components/schemas/Interval"}]}
    TrendRequest:
      type: object
      required: [antecedent, consequent]
      properties:
        antecedent: {type: array, minItems: 1, items: {type: string}}
        consequent: {type: array, minItems: 1, items: {type: string}}
        groupBy: {$ref: "#/components/schemas/GroupBy", default: week}
        sort: {enum: [group, basketCount, count, antecedentCount, consequentCount, support, confidence, lift, pValue], default: group}
        order: {enum: [asc, desc]}
        timeoutMs: {type: integer, minimum: 1, default: 300000}
        allowLag: {enum: [none, slow, unreachable], default: none}
        scope: {$ref: "#/components/schemas/Scope"}
    Trend:
      allOf: [{$ref: "#/components/schemas/CutFields"}]
      required: [groupBy, hasIntervals, groups]
      properties:
        laggingSites: {type: array, items: {type: string}}
        unreachableSites: {type: array, items: {type: string}}
        basketCountBounds: {$ref: "#/components/schemas/Interval"}
        untaggedBasketCount: {type: integer, format: int64}
        untaggedBasketCountBounds: {$ref: "#/components/schemas/Interval"}
        groupBy: {$ref: "#/components/schemas/GroupBy"}
        count: {$ref: "#/components/schemas/CountOrInterval"}
        antecedentCount: {$ref: "#/components/schemas/CountOrInterval"}
        consequentCount: {$ref: "#/components/schemas/CountOrInterval"}
        hasIntervals: {type: boolean}
        groups:
          type: array
          items:
            description: The columns of `sort`, or with hasIntervals their LowerBound and UpperBound
            type: object
            properties: {group: {type: [string, "null"]}}
            additionalProperties: {type: [number, "null"]}
    Counts:
      allOf: [{$ref: "#/components/schemas/CutFields"}]
      required: [siteBasketCounts, itemsets]
      properties:
        groups:
          type: array
          items:
            type: object
            properties:
              key: {type: [string, "null"]}
              basketCount: {type: integer, format: int64}
              basketCountBounds: {$ref: "#/components/schemas/Interval"}
              counts: {type: array, items: {$ref: "#/components/schemas/CountOrInterval"}}
        laggingSites: {type: array, items: {type: string}}
        unreachableSites: {type: array, items: {type: string}}
        siteBasketCounts: {$ref: "#/components/schemas/CountsBySite"}
        basketCountBounds: {$ref: "#/components/schemas/Interval", description: Only if the scope makes basketCount uncertain}
        untaggedBasketCount: {type: integer, format: int64, description: The baskets that lack a tag of the scope}
        untaggedBasketCountBounds: {$ref: "#/components/schemas/Interval"}
        siteBasketCountBounds:
          description: The sites whose basket count is uncertain
          type: object
          additionalProperties: {$ref: "#/components/schemas/Interval"}
        itemsets:
          type: array
          items:
            type: object
            properties:
              items: {type: array, items: {type: string}}
              names: {type: array, items: {type: string}}
              count: {type: integer, format: int64, description: Absent if the total is an interval}
              lowerBound: {type: integer, format: int64}
              upperBound: {type: integer, format: int64}
              siteCounts:
                type: object
                additionalProperties:
                  oneOf: [{type: integer, format: int64}, {$ref: "#/components/schemas/Interval"}]
    Interval:
      type: object
      required: [lowerBound, upperBound]
      properties: {lowerBound: {type: integer, format: int64}, upperBound: {type: integer, format: int64}}
    Catalog:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/CatalogItem"}}
    CatalogItem:
      type: object
      required: [code]
      properties:
        code: {type: string, minLength: 1}
        name: {type: [string, "null"]}
        category: {type: [string, "null"]}
        levels: {type: object, additionalProperties: {type: [string, "null"]}}
    CatalogReply: {type: object, properties: {itemCount: {type: integer}, catalogVersion: {type: integer, format: int64}}}
    CatalogLevels:
      allOf: [{$ref: "#/components/schemas/CatalogReply"}]
      properties:
        levels: {type: array, items: {type: object, properties: {name: {type: string}, valueCount: {type: integer}}}}
    CatalogMatches:
      allOf: [{$ref: "#/components/schemas/Catalog"}]
      properties: {catalogVersion: {type: integer, format: int64}, matchCount: {type: integer}}
    Scope:
      type: object
      properties:
        sites: {type: array, minItems: 1, items: {type: string}}
        siteGroup: {type: string}
        fromDate: {type: string, format: date}
        toDate: {type: string, format: date}
        weekdays: {type: array, minItems: 1, items: {enum: [mon, tue, wed, thu, fri, sat, sun]}}
        tags: {type: object, maxProperties: 16, additionalProperties: {type: array, minItems: 1, items: {type: string}}}
        level: {type: string}
        itemGroups:
          type: object
          additionalProperties:
            type: object
            required: [level, values]
            properties: {level: {type: string}, values: {type: array, minItems: 1, items: {type: string}}}
    SiteGroup:
      type: object
      required: [sites]
      properties:
        name: {type: string, readOnly: true}
        sites: {type: array, minItems: 1, items: {type: string}}
        expectedSites: {type: array, writeOnly: true, items: {type: string}, description: A group that has neither these nor sites gives 412}
    SiteGroups: {type: object, properties: {siteGroups: {type: array, items: {$ref: "#/components/schemas/SiteGroup"}}}}
    DeleteReply: {type: object, properties: {deleted: {type: boolean, description: Whether it existed}}}
    SubstituteSort: {enum: [pValue, lift, count, expectedCount, itemCount], default: pValue}
    SubstitutesRequest:
      description: The default threshold is minSupport 0.1%. kind, minLength and include must keep their defaults.
      allOf: [{$ref: "#/components/schemas/Selection"}]
      required: [item]
      properties:
        item: {type: string}
        maxPValue: {$ref: "#/components/schemas/Decimal"}
        sort: {$ref: "#/components/schemas/SubstituteSort"}
        order: {enum: [asc, desc], default: asc}
        limit: {type: integer, minimum: 0, default: 1000}
        timeoutMs: {type: integer, minimum: 1, default: 300000}
        allowLag: {enum: [none, slow, unreachable], default: none}
        heartbeats: {type: boolean, default: false}
    Substitutes:
      allOf: [{$ref: "#/components/schemas/AnswerFields"}]
      required: [status, resultId, item, itemBasketCount, hasIntervals, itemsetCount, substitutes]
      properties:
        status: {enum: [approximate, exact]}
        resultId: {type: string}
        item: {type: string}
        itemBasketCount: {oneOf: [{type: integer, format: int64}, {$ref: "#/components/schemas/Interval"}]}
        hasIntervals: {type: boolean}
        itemsetCount: {type: integer}
        substitutes: {type: array, items: {$ref: "#/components/schemas/Substitute"}}
    Substitute:
      description: With hasIntervals, each count and measure is replaced by its two bounds.
      type: object
      required: [items]
      properties:
        items: {type: array, items: {type: string}, maxItems: 1}
        names: {type: array, items: {type: string}, maxItems: 1}
        itemCount: {type: integer, format: int64}
        count: {type: integer, format: int64}
        expectedCount: {type: number}
        lift: {type: number}
        pValue: {type: number}
      patternProperties:
        "^(itemCount|count|expectedCount|lift|pValue)(Lower|Upper)Bound$": {type: number}
    ItemsetSort:
      description: The last five apply only to a comparison, whose default is absoluteChange.
      enum: [count, rank, length, items, value, basketValue, baseCount, change, absoluteChange, ratio, pValue]
    ComparisonRequest:
      description: Needs minSupport or minCount, but not both.
      allOf: [{$ref: "#/components/schemas/Selection"}]
      properties:
        baseScope: {$ref: "#/components/schemas/Scope"}
        sort: {$ref: "#/components/schemas/ItemsetSort"}
        order: {enum: [desc, asc], default: desc}
        limit: {type: integer, minimum: 0, default: 1000}
        timeoutMs: {type: integer, minimum: 1, default: 300000}
        allowLag: {enum: [none, slow, unreachable], default: none}
        heartbeats: {type: boolean, default: false}
    Comparison:
      allOf: [{$ref: "#/components/schemas/AnswerFields"}]
      required: [status, resultId, base, hasIntervals, itemsetCount, itemsets]
      properties:
        status: {enum: [approximate, exact]}
        resultId: {type: string}
        base: {$ref: "#/components/schemas/AnswerFields"}
        hasIntervals: {type: boolean}
        itemsetCount: {type: integer}
        itemsets: {type: array, items: {$ref: "#/components/schemas/ComparedItemset"}}
    ComparedItemset:
      description: With hasIntervals, each count and measure is replaced by its two bounds.
      type: object
      required: [items]
      properties:
        items: {type: array, items: {type: string}}
        names: {type: array, items: {type: string}}
        baseCount: {type: integer, format: int64}
        count: {type: integer, format: int64}
        baseSupport: {type: number}
        support: {type: number}
        change: {type: number}
        ratio: {oneOf: [{type: number}, {const: Infinity}]}
        pValue: {type: number, description: "Fisher's exact test, two-sided; of intervals, at the smallest change"}
      patternProperties:
        "^(baseCount|count|baseSupport|support|change|ratio)(Lower|Upper)Bound$": {oneOf: [{type: number}, {const: Infinity}]}
    SaveRequest:
      type: object
      required: [resultId]
      properties:
        resultId: {type: string}
        replace: {type: boolean, default: false}
        view: {$ref: "#/components/schemas/SavedView"}
    SavedView:
      description: Also has the filters, sort and order of the download of its type.
      type: object
      properties: {type: {type: string, enum: [itemsets, rules, substitutes], default: itemsets}}
      additionalProperties: true
    SavedResult:
      description: Also has the fields of its Answer or Comparison, except itemsets, cutAgeMs and hasIntervals.
      type: object
      required: [name, resultId, savedAt, status, query, basketCount, minCount, itemsetCount]
      properties:
        name: {type: string}
        resultId: {type: string}
        savedAt: {type: string, format: date-time}
        editable: {type: boolean, description: Whether this token may replace or delete it.}
        administratorOnly: {const: true, description: Only if an analyst token may not use its scope.}
        view: {$ref: "#/components/schemas/SavedView"}
        query: {$ref: "#/components/schemas/Query"}
      additionalProperties: true
    SavedResults: {type: object, properties: {savedResults: {type: array, items: {$ref: "#/components/schemas/SavedResult"}}}}
    Status:
      type: object
      required: [cut, cutAgeMs, membership, basketCount, coordinator, coordinatorUrls, activeQueryCount, tiers, sites]
      properties:
        cut: {type: object, additionalProperties: {type: [integer, "null"], format: int64}, description: Null at an uncertain site}
        cutAgeMs: {type: [integer, "null"]}
        membership: {$ref: "#/components/schemas/CutFields/properties/membership"}
        basketCount: {type: integer, format: int64}
        coordinator: {type: string}
        coordinatorUrls: {type: object, additionalProperties: {type: string}}
        version: {type: string, description: The leader's release}
        nodes:
          description: The coordinators and aggregators; the version is null while one is not connected
          type: array
          items: {type: object, properties: {node: {type: string}, version: {type: [string, "null"]}}}
        publishedBasketCount: {type: [integer, "null"], format: int64, description: Null while a site is uncertain}
        activeQueryCount: {type: integer}
        warnings: {type: array, items: {type: string}, description: Such as the refusal of nodes of another release.}
        tiers:
          type: array
          items:
            type: object
            properties:
              floorSupport: {type: number}
              trackedItemsetCount: {type: integer}
              reportedCandidateCount: {type: integer}
              ready: {type: boolean}
        frequentSets:
          type: array
          items:
            type: object
            properties:
              minSupport: {type: number}
              minCount: {type: integer, format: int64}
              itemsetCount: {type: integer}
              ageMs: {type: integer, format: int64}
        sites: {type: array, items: {$ref: "#/components/schemas/SiteStatus"}}
    SiteStatus:
      type: object
      properties:
        site: {type: string}
        health: {enum: [healthy, slow, unreachable]}
        publishedSequence: {type: [integer, "null"], format: int64, description: Null while the site is uncertain}
        latestSequence: {type: integer, format: int64}
        basketCount: {type: integer, format: int64}
        blockingReason: {type: string}
        lastInsertTime: {type: [string, "null"], format: date-time}
        lastBatchDate: {type: [string, "null"], format: date, description: The highest date with baskets}
        feedProblem: {type: string, description: Why the feed seems to have stopped; empty if it does not}
        copies:
          type: array
          items:
            type: object
            properties:
              node: {type: string}
              version: {type: string}
              epoch: {type: integer, format: int64}
              serving: {type: boolean}
              sequence: {type: integer, format: int64}
              silenceMs: {type: integer, format: int64}
              problem: {type: string}
    Node:
      type: object
      properties: {id: {type: string}, url: {type: string}, nodePort: {type: integer}}
    SiteAddition:
      type: object
      required: [nodes]
      properties:
        nodes:
          description: The primary, the replica, then any spares
          type: array
          minItems: 2
          maxItems: 16
          items: {$ref: "#/components/schemas/Node"}
    NodeReplacement:
      type: object
      required: [node]
      properties:
        node: {type: string}
        replacement: {$ref: "#/components/schemas/Node"}
        handoverOnly: {type: boolean, default: false, description: "Never declare the node lost. Send it for a running copy, also with each repeat."}
    Settings:
      type: object
      additionalProperties: false
      properties:
        version: {type: integer, readOnly: true, description: 1 until an administrator changes a value}
        windowDays: {type: integer, minimum: 0, maximum: 36500, description: 0 if only clients expire batches}
        timeZone: {type: string}
        minDisclosedCount: {type: integer, minimum: 1, maximum: 1000000}
    Membership:
      type: object
      properties:
        version: {type: integer, format: int64}
        sites:
          type: array
          items:
            type: object
            properties:
              site: {type: string}
              joinedVersion: {type: integer, format: int64}
              epoch: {type: integer, format: int64}
              primary: {$ref: "#/components/schemas/Node"}
              replica: {$ref: "#/components/schemas/Node"}
              spares: {type: array, items: {$ref: "#/components/schemas/Node"}}
              runningCopies: {type: array, items: {type: string}, description: The node ids of the copies that run and are not awaited}
        changes:
          type: array
          items:
            type: object
            properties:
              version: {type: integer, format: int64}
              time: {type: string, format: date-time}
              type: {type: string}
              site: {type: string}
              description: {type: string}
    WriteReply:
      type: object
      required: [sequence, basketCount, duplicate]
      properties:
        sequence: {type: integer, format: int64}
        basketCount: {type: integer, format: int64}
        duplicate: {type: boolean}
        skippedCount: {type: integer, description: Only for a batch with receipt ids}
        replacedCount: {type: integer, description: Only for a batch with receipt ids}
        removedCount: {type: integer, description: Absent if 0}
        outdatedCount: {type: integer, description: Absent if 0}
        voidedCount: {type: integer, description: Absent if 0}
        unmatchedCount: {type: integer, description: Absent if 0}
        retained: {type: string, enum: [purged, kept], description: Only for the expiry of a retained batch}
        contentHash: {type: string, description: Only with dryRun}
    Receipt:
      type: object
      required: [items]
      anyOf: [{required: [id]}, {required: [tags]}, {required: [values]}]
      properties:
        values: {type: [array, "null"], items: {type: number}, description: The amount of each item}
        tags: {type: object, maxProperties: 16, additionalProperties: {type: [string, integer, boolean, "null"]}}
        id: {type: [string, integer, array], items: {type: [string, integer]}}
        items: {type: array, items: {type: string}}
    LogEntry:
      type: object
      required: [sequence, type, batchId, basketCount]
      properties:
        sequence: {type: integer, format: int64}
        type: {enum: [insert, expire]}
        batchId: {type: string}
        basketCount: {type: integer, format: int64}
        date: {$ref: "#/components/schemas/PartitionDate"}
        replacedCount: {type: integer, description: Only in the log and for a correction}
        removedCount: {type: integer, description: Only in the log and for a correction}
        reinserted: {type: boolean, description: Only in the log and for an insert that undoes an automatic expiry}
        requestCount: {type: integer, description: Only for an unexpired batch and not in the log}
        contentHash: {type: string}
        receiptHash: {type: string}
        staged: {type: boolean}
        outdated: {type: boolean}
    PartitionDate: {type: [string, "null"], format: date, description: Null for the undated partition}
    LoadInput:
      type: object
      required: [partitions]
      properties:
        partitions:
          type: array
          items:
            type: object
            required: [date, basketCount]
            properties:
              date: {$ref: "#/components/schemas/PartitionDate"}
              basketCount: {type: integer, format: int64}
              contentHash: {type: string}
        tags:
          description: The values of each tag of the load
          type: object
          additionalProperties: {type: array, items: {type: string}}
    LoadActions:
      type: object
      required: [partitions]
      properties:
        partitions:
          type: array
          items:
            type: object
            required: [date, action]
            properties:
              date: {$ref: "#/components/schemas/PartitionDate"}
              action: {enum: [write, compare, skip, superseded]}
    Partitions:
      type: object
      required: [partitions]
      properties:
        partitions:
          type: array
          items:
            type: object
            properties:
              date: {$ref: "#/components/schemas/PartitionDate"}
              kind: {enum: [receipts, snapshot, batches, null]}
              basketCount: {type: integer, format: int64}
              batchCount: {type: integer}
              idFields: {type: array, items: {type: string}}
              sources: {type: array, items: {type: string}}
              claimed: {type: boolean}
              overwritten: {type: boolean}
              unconfirmed: {type: boolean}
    PartitionExpiry:
      type: object
      required: [sequence, basketCount, batchCount, purgedBasketCount, purgedBatchCount]
      properties:
        purgedBasketCount: {type: integer, format: int64}
        purgedBatchCount: {type: integer}
        keptBatchCount: {type: integer, description: The retained batches that stay because the token is no administrator's}
        sequence: {type: integer, format: int64}
        basketCount: {type: integer, format: int64}
        batchCount: {type: integer}
    DayRule:
      type: object
      required: [timeZone, dayStart, stored]
      properties:
        timeZone: {type: [string, "null"]}
        dayStart: {type: string}
        stored: {type: boolean}
    Adoption:
      type: object
      required: [sequence, basketCount, partitionCount]
      properties:
        sequence: {type: integer, format: int64}
        basketCount: {type: integer, format: int64}
        partitionCount: {type: integer}
    RetainedDates:
      type: object
      required: [dates]
      properties:
        dates:
          type: array
          items:
            type: object
            required: [date, batchCount, basketCount, byteCount, insideWindow]
            properties:
              date: {type: string, format: date}
              batchCount: {type: integer}
              basketCount: {type: integer, format: int64}
              byteCount: {type: integer, format: int64}
              insideWindow: {type: boolean}
    RetentionReply:
      type: object
      required: [batchCount, basketCount]
      properties:
        batchCount: {type: integer}
        basketCount: {type: integer, format: int64}
    ClockReply: {type: object, properties: {time: {type: string, format: date-time}}}
    Endpoints:
      type: array
      items:
        type: object
        properties: {method: {type: string}, path: {type: string}, access: {type: string}}
    Error:
      type: object
      required: [error]
      properties:
        status: {const: error, description: Only in a stream}
        progress: {$ref: "#/components/schemas/Progress"}
        stageMillis: {$ref: "#/components/schemas/StageMillis"}
        error:
          type: object
          required: [code, message]
          properties:
            code:
              enum: [INVALID_ARGUMENT, UNAUTHENTICATED, PERMISSION_DENIED, NOT_FOUND, BATCH_CONFLICT, RESULT_EXPIRED,
                PRECONDITION_FAILED, STALE_FENCE, LIMIT_EXCEEDED, OUTSIDE_WINDOW, RESULT_TOO_LARGE, INTERNAL, REPLICA_UNAVAILABLE,
                SITE_UNREACHABLE, UNAVAILABLE, OVERLOADED, TIMEOUT]
            message: {type: string}
            stage: {$ref: "#/components/schemas/Stage"}
            sites: {type: array, items: {type: string}}
