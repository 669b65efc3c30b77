/** The part of GitHub's GraphQL API that gh and Renovate use, as an adapter on the services. */
package dev.legate.server.graphql;
