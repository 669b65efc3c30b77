openapi: 3.1.0
info:
  title: Legate API
  version: "1"
  description: >-
    What GitHub's REST API, which Legate serves under /api/v3, has no name for. `x-access` is the
    least that a caller needs: `authenticated`, `site_admin`, or a permission in the project.
servers:
  - url: /api/legate/v1
security:
  - token: []
paths:
  /status:
    get:
      operationId: getStatus
      summary: Show this site's links and what it has yet to deliver
      tags: [Sites]
      x-access: authenticated
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}
  /sites:
    get:
      operationId: listSites
      summary: List the sites of the installation
      tags: [Sites]
      x-access: authenticated
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}:
    parameters:
      - $ref: "#/components/parameters/site"
    put:
      operationId: addSite
      summary: Add a replica, given the RPC address of each of its nodes by name
      tags: [Sites]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                addresses: {type: object, additionalProperties: {type: string}}
                patterns: {type: array, items: {type: string}, description: The only projects that the new site stores}
                read_only: {type: boolean}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/subscription:
    parameters:
      - $ref: "#/components/parameters/site"
    get:
      operationId: getSubscription
      summary: Get the rules that select a site's projects, and its progress
      tags: [Sites]
      x-access: site_admin
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Subscription"}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/subscribe:
    parameters:
      - $ref: "#/components/parameters/site"
    post:
      operationId: subscribeSite
      summary: Make a site store the matching projects
      tags: [Sites]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [patterns]
              properties:
                patterns: {type: array, items: {type: string}, description: "Each is OWNER/NAME, OWNER or *"}
                read_only: {type: boolean}
      responses:
        "202":
          description: The site follows in the background
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Subscription"}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/unsubscribe:
    parameters:
      - $ref: "#/components/parameters/site"
    post:
      operationId: unsubscribeSite
      summary: Make a site deliver its writes to the matching projects, and erase them
      tags: [Sites]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [patterns]
              properties:
                patterns: {type: array, items: {type: string}, description: "Each is OWNER/NAME, OWNER or *"}
      responses:
        "202":
          description: The site follows in the background
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Subscription"}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/retire:
    parameters:
      - $ref: "#/components/parameters/site"
    post:
      operationId: retireSite
      summary: Seal a lost replica, and take its leases. `confirm` repeats its name
      tags: [Sites]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [confirm]
              properties:
                confirm: {type: string}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/verify:
    parameters:
      - $ref: "#/components/parameters/site"
    post:
      operationId: verifySite
      summary: Compare the refs of the next projects with a peer. An empty list is the end
      tags: [Sites]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/after"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Verification"}}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/verify-content:
    parameters:
      - $ref: "#/components/parameters/site"
    post:
      operationId: verifyContent
      summary: Check that every copy of the next projects at a site has the content of its refs, LFS objects and assets. An empty list is the end
      tags: [Sites]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/after"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Verification"}}
        default: {$ref: "#/components/responses/Error"}
  /unapplied-edits:
    get:
      operationId: listUnappliedEdits
      summary: List the writes of sealed sites that their rescue did not apply, oldest first
      tags: [Sites]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    site: {type: string}
                    project: {type: [string, "null"]}
                    user: {type: string}
                    time: {type: string, format: date-time}
                    description: {type: string}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dismissUnappliedEdits
      summary: Empty the list of unapplied edits
      tags: [Sites]
      x-access: site_admin
      responses:
        "204": {description: Dismissed}
        default: {$ref: "#/components/responses/Error"}
  /rescue-notices:
    get:
      operationId: listRescueNotices
      summary: List the caller's writes that a rescue did not replay, or that arrived during the deletion of their project
      tags: [Sites]
      x-access: authenticated
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    project: {type: string}
                    site: {type: string}
                    ref: {type: string}
                    rescueRef: {type: string}
                    projectDeleted: {type: boolean}
                    description: {type: string, description: A write that left no rescue ref}
                    objectId: {type: string}
                    time: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dismissRescueNotices
      summary: Dismiss all of the caller's rescue notices. The rescue refs stay
      tags: [Sites]
      x-access: authenticated
      responses:
        "204": {description: Dismissed}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/rejoin:
    parameters:
      - $ref: "#/components/parameters/site"
    post:
      operationId: rejoinSite
      summary: Seal a site, rescue what only it has, and make it a replica again. Send it to the primary
      tags: [Sites]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                replace: {type: boolean, description: Also stops a site that is serving.}
      responses:
        "202":
          description: Started. The list of sites shows the progress
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/promote:
    parameters:
      - $ref: "#/components/parameters/site"
    post:
      operationId: promoteSite
      summary: Make a site the primary. Send it to that site
      tags: [Sites]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                lost: {type: array, items: {type: string}, description: The sites to continue without.}
                keep_credentials: {type: boolean, description: Leaves credentials valid even if no site has a current catalog.}
                allow_missing_projects: {type: boolean, description: Promote the site although it lacks projects}
                renew_numbers: {type: boolean, description: Gives a primary that was promoted before a new span of review numbers.}
      responses:
        "202":
          description: Started. The status shows the progress
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Promotion"}
        default: {$ref: "#/components/responses/Error"}
  /sites/{site}/switchover:
    parameters:
      - $ref: "#/components/parameters/site"
    post:
      operationId: startSwitchover
      summary: Move the primary role to a site, with no loss
      tags: [Sites]
      x-access: site_admin
      responses:
        "202":
          description: Started. The list of sites shows the progress
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Sites"}
        default: {$ref: "#/components/responses/Error"}
  /disks/confirmation:
    post:
      operationId: confirmDisks
      summary: State that the disks of this restarted site were not rolled back
      tags: [Nodes]
      x-access: site_admin
      responses:
        "202":
          description: Accepted. The status shows the result
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /nodes:
    get:
      operationId: listNodes
      summary: List this site's nodes
      tags: [Nodes]
      x-access: site_admin
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addNode
      summary: Add a running node with an empty data directory
      tags: [Nodes]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NodeAddress"}
      responses:
        "202":
          description: Started
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /nodes/{node}:
    parameters:
      - $ref: "#/components/parameters/node"
    delete:
      operationId: removeNode
      summary: Move a node's shards away, then remove it
      tags: [Nodes]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/force"
      responses:
        "202":
          description: Started
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /nodes/{node}/replacement:
    parameters:
      - $ref: "#/components/parameters/node"
    post:
      operationId: replaceNode
      summary: Add a running node and remove this one
      tags: [Nodes]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NodeAddress"}
      responses:
        "202":
          description: Started
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /project-moves:
    post:
      operationId: moveProject
      summary: Move a project to another shard with the same nodes. Repeat it until the status is 200.
      tags: [Nodes]
      x-access: site_admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [project_id, shard]
              properties:
                project_id: {type: integer}
                shard: {type: integer}
      responses:
        "200": {description: The project is in that shard}
        "202": {description: The project is moving}
        default: {$ref: "#/components/responses/Error"}
  /backups:
    post:
      operationId: planBackup
      summary: List the shards that a backup must copy, with the nodes that hold them
      tags: [Nodes]
      x-access: site_admin
      responses:
        "200":
          description: OK
          content:
            application/json: {}
        default: {$ref: "#/components/responses/Error"}
  /backups/completion:
    post:
      operationId: completeBackup
      summary: Record that a backup has finished, for the status and the metrics
      tags: [Nodes]
      x-access: site_admin
      responses:
        "204":
          description: Recorded
        default: {$ref: "#/components/responses/Error"}
  /backups/shards/{shard}/nodes/{node}/state:
    parameters:
      - {name: shard, in: path, required: true, schema: {type: integer}}
      - {name: node, in: path, required: true, schema: {type: string}}
    post:
      operationId: getBackupState
      summary: Download the changed rows of a shard and the list of its files
      tags: [Nodes]
      x-access: site_admin
      requestBody:
        description: The raw SHA-256 hashes of the chunks of rows that the client has, in ascending order
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: OK
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Error"}
  /backups/shards/{shard}/nodes/{node}/files/{sha256}:
    parameters:
      - {name: shard, in: path, required: true, schema: {type: integer}}
      - {name: node, in: path, required: true, schema: {type: string}}
      - {name: sha256, in: path, required: true, schema: {type: string}}
      - {name: project, in: query, required: true, schema: {type: integer}}
      - {name: size, in: query, required: true, schema: {type: integer}}
      - {name: kind, in: query, schema: {type: string, enum: [pack, lfs], default: pack}}
    get:
      operationId: getBackupFile
      summary: Download a pack or an LFS object
      tags: [Nodes]
      x-access: site_admin
      responses:
        "200":
          description: OK
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/ref-history:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listRefHistory
      summary: List the updates of a ref, oldest first
      tags: [Replication]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/ref"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/RefUpdate"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/outbox:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: getOutbox
      summary: Show what each peer has yet to receive
      tags: [Replication]
      x-access: read
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outbox"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/outbox/resume:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    post:
      operationId: resumeStreams
      summary: Retry a stopped stream. Needs a site administrator
      tags: [Replication]
      x-access: admin
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outbox"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/number-reserves:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listNumberReserves
      summary: List the unused review numbers of each site
      tags: [Replication]
      x-access: read
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/NumberReserve"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/number-reserves/{site}:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/site"
    put:
      operationId: reserveNumbers
      summary: Top up a site's review numbers
      tags: [Replication]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [count]
              properties:
                count: {type: integer}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/NumberReserve"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/disconnected-merges:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: getProjectDisconnectedMerges
      summary: Show whether a merge to a protected branch may omit disconnected sites
      tags: [Projects]
      x-access: read
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DisconnectedMerges"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setProjectDisconnectedMerges
      summary: Allow or refuse merges during a cut
      tags: [Projects]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DisconnectedMerges"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DisconnectedMerges"}
        default: {$ref: "#/components/responses/Error"}
  /orgs/{org}/disconnected-merges:
    parameters:
      - $ref: "#/components/parameters/org"
    get:
      operationId: getOrganizationDisconnectedMerges
      summary: Show whether a merge to a protected branch may omit disconnected sites
      tags: [Projects]
      x-access: authenticated
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DisconnectedMerges"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setOrganizationDisconnectedMerges
      summary: Allow or refuse merges during a cut, as an owner of the organization
      tags: [Projects]
      x-access: authenticated
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DisconnectedMerges"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DisconnectedMerges"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/former-names:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listFormerNames
      summary: List the reserved names that the project had before a rename or a transfer
      tags: [Projects]
      x-access: admin
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [owner, name]
                  properties:
                    owner: {type: string}
                    name: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/former-names/{former_owner}/{former_name}:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - {name: former_owner, in: path, required: true, schema: {type: string}}
      - {name: former_name, in: path, required: true, schema: {type: string}}
    delete:
      operationId: releaseFormerName
      summary: Let another project take a former name
      tags: [Projects]
      x-access: admin
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/purges:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listPurges
      summary: List the purged objects, and which sites still have them
      tags: [Replication]
      x-access: admin
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Purge"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/purges/{sha}:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - {name: sha, in: path, required: true, schema: {type: string}}
    put:
      operationId: purgeObject
      summary: Remove a blob or a commit from every site, and refuse pushes of it
      tags: [Replication]
      x-access: admin
      responses:
        "202":
          description: Started
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Purge"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deletePurge
      summary: Accept pushes of a purged object again
      tags: [Replication]
      x-access: admin
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/review-numbers/skip:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    post:
      operationId: skipReviewNumbers
      summary: Keep new review numbers above those of an imported history
      tags: [Replication]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [through]
              properties:
                through: {type: integer}
                confirm: {type: boolean, description: Succeed only once every site has applied it.}
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/imported-reviews:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listImportedReviews
      summary: List the source version of each imported review, by number, with `Link` to the next page
      tags: [Projects]
      x-access: admin
      parameters:
        - {name: from, in: query, schema: {type: integer}, description: The first number.}
      responses:
        "200":
          description: Up to 5,000 reviews
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    number: {type: integer}
                    version: {type: string}
                    open: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: importReviews
      summary: Create or update up to 500 reviews of another host, at the primary
      tags: [Projects]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                reviews: {type: array, items: {type: object}, description: In the form of the class `SourceReview`.}
                deleted: {type: array, items: {type: integer}, description: Closes these imported reviews.}
                withheld: {type: array, items: {type: integer}, description: Removes the imported content of these reviews until their next import.}
      responses:
        "200":
          description: The outcome of each review
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    number: {type: integer}
                    status: {enum: [created, updated, unchanged, failed]}
                    error: {type: [string, "null"]}
                    warning: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/applied-access:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - {name: team, in: query, schema: {type: string}, description: "The slug of a team, for its note instead. Needs an owner of the organization."}
    get:
      operationId: getAppliedAccess
      summary: Show the import's note of the access that it has applied
      tags: [Projects]
      x-access: admin
      responses:
        "200":
          description: The note
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putAppliedAccess
      summary: Replace the import's note, of up to 256 KiB
      tags: [Projects]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema: {type: object}
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/mirror:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: getMirror
      summary: Show whether the project is a read-only mirror of another host
      tags: [Projects]
      x-access: read
      responses:
        "200":
          description: The state
          content:
            application/json:
              schema:
                type: object
                properties:
                  state: {enum: [none, starting, active, finished]}
                  read_only: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setMirror
      summary: Start or end a mirror, at the primary. Every site confirms `starting`.
      tags: [Projects]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [state]
              properties:
                state: {enum: [none, starting, active, finished]}
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /users:
    get:
      operationId: listUsersByEmail
      summary: List the user who has an email address, if exactly one has it
      tags: [Projects]
      x-access: authenticated
      parameters:
        - {name: email, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: GitHub's user objects
          content:
            application/json:
              schema: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /allowed-objects:
    get:
      operationId: listAllowedObjects
      summary: List the malformed objects that pushes to this site may contain
      tags: [Sites]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: array
                items: {type: object, required: [objectId], properties: {objectId: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /allowed-objects/{sha}:
    parameters:
      - {name: sha, in: path, required: true, schema: {type: string}}
    put:
      operationId: allowObject
      summary: Accept a malformed or dangerous object in pushes to this site
      tags: [Sites]
      x-access: site_admin
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: disallowObject
      summary: Refuse pushes of the object again. Stored copies stay
      tags: [Sites]
      x-access: site_admin
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/leases:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listLeases
      summary: List the rows of the lease table
      tags: [Leases]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/owningSite"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Lease"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/leases/explain:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: explainLease
      summary: Show which site owns a name, and why
      tags: [Leases]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/scope"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Lease"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/leases/grant:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    post:
      operationId: grantLease
      summary: Move a scope to a site
      tags: [Leases]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [scope, site]
              properties:
                scope: {type: string}
                site: {type: string}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Lease"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/leases/recall:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    post:
      operationId: recallLease
      summary: Move a scope to the primary
      tags: [Leases]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [scope]
              properties:
                scope: {type: string}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Lease"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/leases/pin:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    post:
      operationId: pinLease
      summary: Move a scope to a site and stop automatic moves
      tags: [Leases]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [scope, site]
              properties:
                scope: {type: string}
                site: {type: string}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Lease"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/leases/unpin:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    post:
      operationId: unpinLease
      summary: Let a scope move automatically again
      tags: [Leases]
      x-access: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [scope]
              properties:
                scope: {type: string}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Lease"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/aliases:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listAliases
      summary: List the caller's branches that are stored under another name
      tags: [Leases]
      x-access: read
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    name: {type: string}
                    storedName: {type: string}
                    state: {type: string, enum: [provisional, unclaimed, deleted]}
                    site: {type: string}
                    message: {type: string}
        default: {$ref: "#/components/responses/Error"}
    delete:
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
      operationId: dismissAlias
      summary: Remove the caller's alias, whose branch then keeps its stored name
      tags: [Leases]
      x-access: write
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /orgs/{org}/lease-defaults:
    parameters:
      - $ref: "#/components/parameters/org"
    get:
      operationId: listLeaseDefaults
      summary: List the default owners of scopes in an organization
      tags: [Leases]
      x-access: site_admin
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/LeaseDefault"}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putLeaseDefault
      summary: Grant a scope in all existing and future projects
      tags: [Leases]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/LeaseDefault"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LeaseDefault"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteLeaseDefault
      summary: Stop applying a default to new projects
      tags: [Leases]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/scope"
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /reviews:
    get:
      operationId: searchReviews
      summary: Search the reviews of all readable projects
      tags: [Reviews]
      x-access: authenticated
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ReviewList"}
        default: {$ref: "#/components/responses/Error"}
  /dashboard:
    get:
      operationId: getDashboard
      summary: List the reviews that concern the caller
      tags: [Reviews]
      x-access: authenticated
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  your_turn: {$ref: "#/components/schemas/ReviewList"}
                  outgoing: {$ref: "#/components/schemas/ReviewList"}
                  incoming: {$ref: "#/components/schemas/ReviewList"}
                  recently_closed: {$ref: "#/components/schemas/ReviewList"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    get:
      operationId: getReview
      summary: Show a review with its owning site and merge blockers
      tags: [Reviews]
      x-access: read
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Review"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/revisions:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    get:
      operationId: listRevisions
      summary: List revisions
      tags: [Reviews]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Revision"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/revisions/{revision}/files:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
      - $ref: "#/components/parameters/revision"
    get:
      operationId: listRevisionFiles
      summary: List changed files, as GitHub's diff entries
      tags: [Reviews]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/events:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    get:
      operationId: listReviewEvents
      summary: List the timeline
      tags: [Reviews]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/ReviewEvent"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/threads:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    get:
      operationId: listThreads
      summary: List comment threads at their positions in a revision
      tags: [Reviews]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/atRevision"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Thread"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/threads/{id}/comments:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
      - $ref: "#/components/parameters/id"
    get:
      operationId: listThreadComments
      summary: List the comments of a thread
      tags: [Reviews]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Comment"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/threads/{id}/resolution:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
      - $ref: "#/components/parameters/id"
    put:
      operationId: resolveThread
      summary: Resolve a thread
      tags: [Reviews]
      x-access: read
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: reopenThread
      summary: Reopen a thread
      tags: [Reviews]
      x-access: read
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/attention/{login}:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
      - $ref: "#/components/parameters/login"
    put:
      operationId: addAttention
      summary: Add a user to the attention set
      tags: [Reviews]
      x-access: read
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeAttention
      summary: Remove a user from the attention set
      tags: [Reviews]
      x-access: read
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/suggestions:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    post:
      operationId: applySuggestions
      summary: Commit the suggestions of comments
      tags: [Reviews]
      x-access: write
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [comment_ids]
              properties:
                comment_ids: {type: array, items: {type: integer}}
                expected_bodies:
                  description: The comments as the caller read them, by ID. An edited suggestion gets 409.
                  type: object
                  additionalProperties: {type: string}
                message: {type: string}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Review"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/revert:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    post:
      operationId: revertReview
      summary: Open a review that undoes this merged one
      tags: [Reviews]
      x-access: write
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                base: {type: string, description: The target of the new review}
                title: {type: string}
                body: {type: string}
                draft: {type: boolean}
      responses:
        "201": {description: "The new review, as GitHub's pull request"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/cherry-pick:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    post:
      operationId: cherryPickReview
      summary: Open a review with this merged one's change on another branch
      tags: [Reviews]
      x-access: write
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [base]
              properties:
                base: {type: string, description: The target of the new review}
                title: {type: string}
                body: {type: string}
                draft: {type: boolean}
      responses:
        "201": {description: "The new review, as GitHub's pull request"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/auto-merge:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    put:
      operationId: enableAutoMerge
      summary: Ask the primary to merge this revision when it is ready
      tags: [Reviews]
      x-access: write
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MergeOptions"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Review"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelAutoMerge
      summary: Withdraw the request to merge when ready
      tags: [Reviews]
      x-access: write
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/stack:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    get:
      operationId: listStack
      summary: List the reviews of the stack
      tags: [Reviews]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/ReviewSummary"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/stack/merge:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    post:
      operationId: mergeStack
      summary: Merge the stack up to this review atomically
      tags: [Reviews]
      x-access: write
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MergeOptions"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  merged: {type: array, items: {$ref: "#/components/schemas/ReviewSummary"}}
                  failure: {type: [string, "null"], description: Always null. Earlier releases could merge a part of a stack.}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/draft:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    get:
      operationId: getDraft
      summary: Show the caller's draft at this site
      tags: [Drafts]
      x-access: read
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  body: {type: string}
                  event: {$ref: "#/components/schemas/Verdict"}
                  comments: {type: array, items: {$ref: "#/components/schemas/DraftComment"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: discardDraft
      summary: Discard the draft
      tags: [Drafts]
      x-access: read
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/draft/comments:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    post:
      operationId: addDraftComment
      summary: Add a comment or a reply to the draft
      tags: [Drafts]
      x-access: read
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [body]
              properties:
                body: {type: string}
                commit_id: {type: string}
                path: {type: string}
                side: {enum: [LEFT, RIGHT]}
                start_line: {type: integer}
                line: {type: integer}
                in_reply_to: {type: integer}
      responses:
        "201":
          description: Created
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DraftComment"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/draft/comments/{id}:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
      - $ref: "#/components/parameters/id"
    patch:
      operationId: editDraftComment
      summary: Edit a draft comment
      tags: [Drafts]
      x-access: read
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [body]
              properties:
                body: {type: string}
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteDraftComment
      summary: Delete a draft comment
      tags: [Drafts]
      x-access: read
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/reviews/{number}/draft/publish:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
      - $ref: "#/components/parameters/number"
    post:
      operationId: publishDraft
      summary: Publish the draft, and return it as GitHub's pull request review
      tags: [Drafts]
      x-access: read
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                body: {type: string}
                event: {$ref: "#/components/schemas/Verdict"}
                commit_id: {type: string}
                revision: {type: integer, description: The reviewed revision. Required if a retarget made commit_id ambiguous}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /repos:
    post:
      operationId: createProject
      summary: Create a project for a user or an organization
      tags: [Projects]
      x-access: authenticated
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                owner: {type: string}
                name: {type: string}
                description: {type: string}
                visibility: {enum: [private, internal]}
                default_branch: {type: string}
      responses:
        "201":
          description: Created
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Project"}
        default: {$ref: "#/components/responses/Error"}
  /deleted-repos:
    get:
      operationId: listDeletedProjects
      summary: List the projects that can be restored
      tags: [Projects]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Project"}}
        default: {$ref: "#/components/responses/Error"}
  /deleted-repos/{id}/restore:
    parameters:
      - $ref: "#/components/parameters/id"
    post:
      operationId: restoreProject
      summary: Restore a deleted project as an archived one
      tags: [Projects]
      x-access: site_admin
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Project"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/protection-rules:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listProtectionRules
      summary: List GitHub's branch protection objects, each with its `pattern`
      tags: [Projects]
      x-access: read
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /users/{username}:
    parameters:
      - $ref: "#/components/parameters/username"
    patch:
      operationId: updateUser
      summary: Change a profile or an OpenID Connect identity, and return GitHub's user
      tags: [Accounts]
      x-access: site_admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {type: string}
                email: {type: string}
                external_id: {type: string}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /user/sign-in-links:
    post:
      operationId: createSignInLink
      summary: Create a one-time link that signs a browser in at this site
      tags: [Accounts]
      x-access: authenticated
      responses:
        "201":
          description: Created
          content:
            application/json:
              schema:
                type: object
                properties:
                  url: {type: string}
                  expires_in: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /users/{username}/suspensions:
    get:
      operationId: getSuspensions
      summary: Ask every site whether it has suspended a user
      tags: [Accounts]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/username"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  global: {type: boolean}
                  sites: {type: array, items: {type: string}}
                  unreachable_sites: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /local-suspensions:
    get:
      operationId: listLocalSuspensions
      summary: List the users that this site has suspended
      tags: [Accounts]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Suspension"}}
        default: {$ref: "#/components/responses/Error"}
  /local-suspensions/{username}:
    parameters:
      - $ref: "#/components/parameters/username"
    put:
      operationId: suspendLocally
      summary: Suspend a user at this site only
      tags: [Accounts]
      x-access: site_admin
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unsuspendLocally
      summary: End a local suspension
      tags: [Accounts]
      x-access: site_admin
      responses:
        "204":
          description: Done
        default: {$ref: "#/components/responses/Error"}
  /audit-log:
    get:
      operationId: listInstallationAudit
      summary: List changes to accounts, projects and permissions, or the flagged writes of all projects, newest first
      tags: [Audit]
      x-access: site_admin
      parameters:
        - $ref: "#/components/parameters/before"
        - $ref: "#/components/parameters/actor"
        - $ref: "#/components/parameters/flagged"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{owner}/{repo}/audit-log:
    parameters:
      - $ref: "#/components/parameters/owner"
      - $ref: "#/components/parameters/repo"
    get:
      operationId: listProjectAudit
      summary: List pushes, review events and changes to settings, members and leases, newest first
      tags: [Audit]
      x-access: admin
      parameters:
        - $ref: "#/components/parameters/before"
        - name: catalog_before
          in: query
          description: Comes from the `Link` header. With `before` alone, changes to settings and members are omitted.
          schema: {type: integer}
        - $ref: "#/components/parameters/actor"
        - $ref: "#/components/parameters/flagged"
        - $ref: "#/components/parameters/per_page"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
        default: {$ref: "#/components/responses/Error"}
  /ssh-host-key:
    get:
      operationId: getSshHostKey
      summary: Show this site's SSH host key
      tags: [Server]
      x-access: authenticated
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  key: {type: string}
                  fingerprint: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getOpenApiDocument
      summary: Download this document
      tags: [Server]
      x-access: authenticated
      responses:
        "200":
          description: OK
          content:
            application/yaml: {}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    Error:
      description: >-
        503 `site_disconnected` is a write that was refused because of a cut. After 504
        `outcome_unknown`, repeat the request with the same `Idempotency-Key` header.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  parameters:
    site: {name: site, in: path, required: true, schema: {type: string}}
    node: {name: node, in: path, required: true, schema: {type: string}}
    owner: {name: owner, in: path, required: true, schema: {type: string}}
    repo: {name: repo, in: path, required: true, schema: {type: string}}
    org: {name: org, in: path, required: true, schema: {type: string}}
    number: {name: number, in: path, required: true, schema: {type: integer}}
    revision: {name: revision, in: path, required: true, schema: {type: integer}}
    id: {name: id, in: path, required: true, schema: {type: integer}}
    login: {name: login, in: path, required: true, schema: {type: string}}
    username: {name: username, in: path, required: true, schema: {type: string}}
    page:
      name: page
      in: query
      description: The page number, from 1.
      schema: {type: integer}
    per_page:
      name: per_page
      in: query
      description: The page size, at most 100.
      schema: {type: integer}
    after:
      name: after
      in: query
      description: The last project ID of the previous call.
      schema: {type: integer}
    force:
      name: force
      in: query
      description: Allow a site of fewer than three nodes.
      schema: {type: boolean}
    ref:
      name: ref
      in: query
      required: true
      description: A branch name or a full ref name.
      schema: {type: string}
    scope:
      name: scope
      in: query
      required: true
      description: A branch name or prefix, or `reviews/NUMBER`.
      schema: {type: string}
    owningSite:
      name: site
      in: query
      description: Only the leases of this site.
      schema: {type: string}
    q:
      name: q
      in: query
      description: Qualifiers such as `is:open`, and text.
      schema: {type: string}
    since:
      name: since
      in: query
      description: Only what the author changed after this revision.
      schema: {type: integer}
    atRevision:
      name: revision
      in: query
      description: By default the current revision.
      schema: {type: integer}
    before:
      name: before
      in: query
      description: Only entries below this position.
      schema: {type: integer}
    actor:
      name: actor
      in: query
      description: Only the entries of this user.
      schema: {type: string}
    flagged:
      name: flagged
      in: query
      description: Only writes that followed a revocation.
      schema: {type: boolean}
  schemas:
    Error:
      type: object
      required: [message, code]
      properties:
        message: {type: string}
        code: {type: string}
        status: {type: string}
    Status:
      type: object
      required: [site, role, peers]
      properties:
        site: {type: string}
        role: {enum: [primary, replica]}
        state: {enum: [starting, serving, detached, rejoining, promoting]}
        incarnation: {type: integer}
        completedProjects: {type: integer, description: Of a rejoin or promotion in progress}
        totalProjects: {type: integer}
        primary: {type: string}
        switchover: {$ref: "#/components/schemas/Switchover"}
        disks: {enum: [checking, current, unconfirmed, outdated]}
        conflictingSites: {type: array, items: {type: string}, description: Sites that were promoted too}
        unreplicatedMillis: {type: integer, description: The age of the oldest write that only this site has}
        peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
        reason: {type: [string, "null"], description: Why the site is not serving. Only for site administrators}
        lastBackup: {type: [string, "null"], format: date-time}
        witnessFailure: {type: [string, "null"]}
        stoppedStreams: {type: array, items: {$ref: "#/components/schemas/StoppedStream"}}
        stalledStreams: {type: array, items: {$ref: "#/components/schemas/StalledStream"}}
    Peer:
      type: object
      required: [site, connected, pendingRecords, pendingBytes]
      properties:
        site: {type: string}
        connected: {type: boolean}
        since: {type: string, format: date-time}
        roundTripMillis: {type: integer}
        tunnelSite: {type: [string, "null"], description: A third site that carries the link.}
        pendingRecords: {type: integer}
        pendingBytes: {type: integer}
        pendingProjects: {type: integer}
        lagMillis: {type: integer}
        recordsPerSecond: {type: number}
        bytesPerSecond: {type: integer}
        secondsRemaining: {type: [integer, "null"]}
        role: {enum: [primary, replica, rejoining, retired]}
        state: {enum: [starting, serving, detached, rejoining, promoting]}
        incarnation: {type: integer}
        completedProjects: {type: integer, description: Of a rejoin or promotion in progress}
        totalProjects: {type: integer}
        reason: {type: string, description: What that operation waits for or why its last step failed. Only for site administrators}
        incomingRecords: {type: integer, description: What that site has yet to deliver to this one}
        incomingBytes: {type: integer}
    StalledStream:
      type: object
      properties:
        project: {type: string}
        peer: {type: string}
        reason: {type: string}
    StoppedStream:
      type: object
      properties:
        project: {type: string}
        reason: {type: string}
    Sites:
      type: object
      properties:
        sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
        outdatedProjects: {type: integer}
        switchover: {$ref: "#/components/schemas/Switchover"}
    Switchover:
      type: [object, "null"]
      description: Null unless the primary role is moving
      properties:
        from: {type: string}
        to: {type: string}
        completedProjects: {type: integer}
        totalProjects: {type: integer}
        reason: {type: [string, "null"], description: What the remaining projects wait for}
    Site:
      type: object
      properties:
        site: {type: string}
        role: {enum: [primary, replica, rejoining, retired]}
        state: {enum: [starting, serving, detached, rejoining, promoting]}
        incarnation: {type: integer}
        completedProjects: {type: integer, description: Of a rejoin or promotion in progress}
        totalProjects: {type: integer}
        reason: {type: string, description: What that operation waits for or why its last step failed. Only for site administrators}
        incomingRecords: {type: integer, description: What that site has yet to deliver to this one}
        incomingBytes: {type: integer}
        partialSubscription: {type: boolean, description: The site does not store or does not write some projects}
        pendingSubscriptionProjects: {type: [integer, "null"], description: See pendingProjects of Subscription}
    Subscription:
      type: object
      properties:
        site: {type: string}
        role: {enum: [primary, replica, rejoining, retired]}
        rules:
          type: array
          description: The most specific pattern decides
          items:
            type: object
            properties:
              pattern: {type: string}
              mode: {enum: [read_write, read_only, unsubscribed]}
        totalProjects: {type: integer}
        subscribedProjects: {type: integer}
        readOnlyProjects: {type: integer}
        pendingProjects: {type: [integer, "null"], description: The projects that the site has yet to join or leave. Null until it reports that for these rules}
        reason: {type: [string, "null"], description: What the site waits for}
    Promotion:
      type: object
      properties:
        incarnation: {type: integer}
        expiresCredentials: {type: boolean, description: All tokens and SSH keys expire except the caller's token}
        lostSites:
          type: array
          items:
            type: object
            properties:
              site: {type: string}
              webhooks: {type: array, items: {type: string}, description: The active hooks of that site}
              lastContact: {type: [string, "null"], format: date-time}
    Verification:
      type: object
      properties:
        id: {type: integer}
        project: {type: string}
        result: {type: string}
        reason: {type: [string, "null"]}
    NodeAddress:
      type: object
      required: [name, host, rpc_port, raft_port]
      properties:
        name: {type: string}
        host: {type: string}
        rpc_port: {type: integer}
        raft_port: {type: integer}
    Node:
      type: object
      allOf: [{$ref: "#/components/schemas/NodeAddress"}]
      properties:
        state: {type: string}
        leaving: {type: boolean}
        shards: {type: array, items: {type: integer}}
        led_shards: {type: array, items: {type: integer}}
        moving_shards: {type: array, items: {type: integer}}
        problems: {type: array, items: {type: string}}
    RefUpdate:
      type: object
      properties:
        version: {type: integer}
        oldId: {type: string}
        newId: {type: string}
        site: {type: string}
        user: {type: string}
        final: {type: boolean}
        time: {type: string, format: date-time}
    Outbox:
      type: object
      properties:
        streamFault: {type: [string, "null"]}
        retainedRecords: {type: integer}
        applied: {type: object, additionalProperties: {type: integer}}
        peers: {type: array, items: {$ref: "#/components/schemas/Backlog"}}
    Backlog:
      type: object
      properties:
        site: {type: string}
        pendingRecords: {type: integer}
        pendingBytes: {type: integer}
    Purge:
      type: object
      required: [objectId, user, site, time, sites]
      properties:
        objectId: {type: string}
        user: {type: string}
        site: {type: string}
        time: {type: string, format: date-time}
        expires: {type: boolean, description: "Whether an import has requested it for a withheld change. It then ends once no site has the objects."}
        sites: {type: object, additionalProperties: {type: string, enum: [pending, removed, unreachable]}}
    NumberReserve:
      type: object
      properties:
        site: {type: string}
        reserved: {type: integer}
        overflow: {type: integer}
        peakReviewsPerHour: {type: [number, "null"]}
        reserveHours: {type: [number, "null"]}
    Lease:
      type: object
      properties:
        scope: {type: string}
        site: {type: string}
        matchedScope: {type: [string, "null"]}
        epoch: {type: integer}
        since: {type: [string, "null"], format: date-time}
        pinnedTo: {type: [string, "null"]}
        returnsTo: {type: [string, "null"], description: The home site of a scope that is on loan}
        reason: {type: string}
        writesHere: {enum: [local, forwarded, refused]}
        provisionalHere: {type: boolean, description: Whether this site can create the branch without its owner}
    DisconnectedMerges:
      type: object
      required: [allowed]
      properties:
        allowed: {type: boolean}
        expires_at: {type: [string, "null"], format: date-time}
        organization:
          description: The setting of a project's organization. Merges are allowed if either allows them.
          readOnly: true
          $ref: "#/components/schemas/DisconnectedMerges"
    LeaseDefault:
      type: object
      required: [scope, site]
      properties:
        scope: {type: string}
        site: {type: string}
        pinned: {type: boolean}
    ReviewSummary:
      type: object
      properties:
        project: {type: string}
        number: {type: integer}
        title: {type: string}
        state: {enum: [open, closed, merged]}
        draft: {type: boolean}
        author: {type: string}
        target: {type: string}
        source: {type: [string, "null"]}
        topic: {type: [string, "null"]}
        change_id: {type: [string, "null"]}
        revision: {type: integer}
        head_sha: {type: string}
        merge_commit_sha: {type: [string, "null"]}
        html_url: {type: string}
        labels: {type: array, items: {type: string}}
        reviewers: {type: array, items: {type: string}}
    ReviewList:
      type: object
      properties:
        total_count: {type: integer}
        incomplete_results: {type: boolean}
        omitted_project_count:
          description: During a cut, the projects that were not searched because this site does not have them.
          type: integer
        omitted_projects: {type: array, maxItems: 100, items: {type: string}}
        items: {type: array, items: {$ref: "#/components/schemas/ReviewHit"}}
    ReviewHit:
      type: object
      allOf: [{$ref: "#/components/schemas/ReviewSummary"}]
      properties:
        updated_at: {type: string, format: date-time}
        attention: {type: array, items: {$ref: "#/components/schemas/Attention"}}
    Review:
      type: object
      allOf: [{$ref: "#/components/schemas/ReviewSummary"}]
      properties:
        description: {type: string}
        owner_site: {type: string}
        final: {type: boolean}
        mergeable: {type: boolean}
        blockers: {type: array, items: {$ref: "#/components/schemas/Blocker"}}
        notices: {type: array, items: {type: string}, description: Refusals by rulesets that another merge method or message avoids.}
        conflicting_paths: {type: array, items: {type: string}}
        votes: {type: array, items: {$ref: "#/components/schemas/Vote"}}
        attention: {type: array, items: {$ref: "#/components/schemas/Attention"}}
        auto_merges: {type: array, items: {$ref: "#/components/schemas/AutoMerge"}}
        duplicates: {type: array, items: {type: integer}}
        imported: {type: object, properties: {url: {type: [string, "null"]}}, description: Present if the review comes from another host.}
    Attention:
      type: object
      properties:
        user: {type: string}
        reason: {type: string}
    Blocker:
      type: object
      properties:
        kind: {type: string}
        message: {type: string}
    Vote:
      type: object
      properties:
        user: {type: string}
        verdict: {type: string}
        revision: {type: integer}
        validity: {type: string}
    MergeOptions:
      type: object
      properties:
        sha: {type: string}
        merge_method: {enum: [merge, squash, rebase]}
        commit_title: {type: string}
        commit_message: {type: string}
        delete_branch: {type: boolean}
    Stamp:
      type: object
      properties:
        user: {type: string}
        created_at: {type: string, format: date-time}
        site: {type: [string, "null"], description: Null for what was imported.}
        final: {type: boolean}
    AutoMerge:
      type: object
      allOf: [{$ref: "#/components/schemas/Stamp"}]
      properties:
        revision: {type: integer}
        merge_method: {type: string}
    Revision:
      type: object
      allOf: [{$ref: "#/components/schemas/Stamp"}]
      properties:
        revision: {type: integer}
        ref: {type: string}
        head_sha: {type: string}
        base_sha: {type: [string, "null"], description: The first of `base_shas`.}
        base_shas: {type: array, items: {type: string}, description: The diff starts at the merge of these commits.}
        target: {type: string}
        kind: {type: string, enum: [rework, trivial_rebase, no_code_change]}
        facts_stored: {type: boolean, description: False until the review's owner has stored the base and the other facts.}
        contributors: {type: array, items: {type: string}, description: The other users whose pushed code the revision contains.}
        imported:
          type: object
          properties:
            commit_sha: {type: [string, "null"], description: The commit at the old host.}
            commit_missing: {type: boolean, description: "The import did not get that commit, so `head_sha` is an empty placeholder."}
            votes: {type: array, items: {type: object, properties: {user: {type: string}, vote: {type: string}}}}
    ReviewEvent:
      type: object
      allOf: [{$ref: "#/components/schemas/Stamp"}]
      properties:
        kind: {type: string}
        detail: {type: string}
        revision: {type: integer}
        dismissed_review:
          type: object
          properties:
            review_id: {type: integer}
            dismissal_message: {type: string}
    Position:
      type: object
      properties:
        path: {type: string}
        side: {enum: [LEFT, RIGHT]}
        start_line: {type: integer}
        line: {type: integer}
    Thread:
      type: object
      allOf: [{$ref: "#/components/schemas/Position"}]
      properties:
        id: {type: integer}
        resolved: {type: boolean}
        original_revision: {type: integer}
        outdated: {type: boolean}
        comment_count: {type: integer}
        comments:
          description: The first comments, up to about a million characters
          type: array
          items: {$ref: "#/components/schemas/Comment"}
    Comment:
      type: object
      allOf: [{$ref: "#/components/schemas/Stamp"}]
      properties:
        id: {type: integer}
        body: {type: string}
    DraftComment:
      type: object
      allOf: [{$ref: "#/components/schemas/Position"}]
      properties:
        id: {type: integer}
        body: {type: string}
        in_reply_to: {type: [integer, "null"]}
        revision: {type: integer}
    Project:
      type: object
      properties:
        id: {type: integer}
        full_name: {type: string}
        clone_url: {type: string}
        ssh_url: {type: string}
        lifecycle: {enum: [active, archiving, archived, deleting, deleted]}
    Suspension:
      type: object
      properties:
        login: {type: string}
    AuditEntry:
      type: object
      properties:
        position: {type: integer}
        time: {type: string, format: date-time}
        actor: {type: [string, "null"]}
        site: {type: string}
        request_id: {type: string}
        final: {type: boolean}
        flags: {type: array, items: {type: string}}
        project: {type: string, description: Only in the flagged writes of all projects.}
        truncated: {type: boolean, description: The project's own log has more events of this write.}
        events: {type: array, items: {$ref: "#/components/schemas/AuditEvent"}}
    AuditEvent:
      type: object
      required: [action]
      properties:
        action: {type: string}
    Verdict: {enum: [APPROVE, REQUEST_CHANGES, COMMENT]}
