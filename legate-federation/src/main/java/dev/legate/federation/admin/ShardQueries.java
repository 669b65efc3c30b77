package dev.legate.federation.admin;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.Message;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Runs a query on nodes of this site, with one request for each node that it involves. */
public final class ShardQueries<Q extends Message, R extends Message> {
  private final LocalSite site;
  private final SiteCluster cluster;
  private final RpcMethod<Q, R> method;
  private final Duration timeout;
  private final Function<Q, R> handler;

  public ShardQueries(
      LocalSite site,
      SiteCluster cluster,
      RpcMethod<Q, R> method,
      Duration timeout,
      Function<Q, R> handler) {
    this.site = site;
    this.cluster = cluster;
    this.method = method;
    this.timeout = timeout;
    this.handler = handler;
    cluster.rpcServer().register(method, (_, request) -> handler.apply(request));
  }

  /** Returns the node's response, or empty if it is down or cannot serve the request. */
  public Optional<R> queryNode(String nodeName, Q request, Duration nodeTimeout) {
    try {
      return Optional.of(
          nodeName.equals(cluster.nodeName())
              ? handler.apply(request)
              : cluster.getChannel(nodeName, "federation").call(method, request, nodeTimeout));
    } catch (RpcException | RefusedException e) {
      return Optional.empty();
    }
  }

  /** Returns responses that cover each of {@code shards} once, or refuses with UNAVAILABLE. */
  public List<R> queryShards(
      Collection<ShardLocation> shards, Function<List<Integer>, Q> createRequest) {
    List<R> responses = new ArrayList<>();
    List<ShardLocation> remaining = new ArrayList<>(shards);
    Set<String> failedNodes = new HashSet<>();
    while (!remaining.isEmpty()) {
      Map<String, List<Integer>> shardIdsByNode =
          remaining.stream()
              .collect(
                  Collectors.groupingBy(
                      shard -> selectNode(shard, failedNodes),
                      Collectors.mapping(ShardLocation::shardId, Collectors.toList())));
      List<Map.Entry<String, List<Integer>>> queries = List.copyOf(shardIdsByNode.entrySet());
      List<Optional<R>> results =
          Parallel.mapAll(
              queries,
              query -> queryNode(query.getKey(), createRequest.apply(query.getValue()), timeout));
      for (int i = 0; i < queries.size(); i++) {
        Map.Entry<String, List<Integer>> query = queries.get(i);
        Optional<R> result = results.get(i);
        if (result.isPresent()) {
          responses.add(result.get());
          remaining.removeIf(shard -> query.getValue().contains(shard.shardId()));
        } else {
          failedNodes.add(query.getKey());
        }
      }
    }
    return responses;
  }

  /** Like {@link #queryShards}, with one request for the {@code items} that each node holds. */
  public <T> List<R> queryProjects(
      List<T> items, ToLongFunction<T> getProjectId, Function<List<T>, Q> createRequest) {
    Map<Integer, ShardLocation> shards = new HashMap<>();
    ListMultimap<Integer, T> itemsByShard = ArrayListMultimap.create();
    for (T item : items) {
      ShardLocation shard = cluster.locate(getProjectId.applyAsLong(item));
      shards.put(shard.shardId(), shard);
      itemsByShard.put(shard.shardId(), item);
    }
    return queryShards(
        shards.values(),
        shardIds ->
            createRequest.apply(
                shardIds.stream().flatMap(shardId -> itemsByShard.get(shardId).stream()).toList()));
  }

  /**
   * Reads each shard of a handler's {@code items} once. A project that is moving is read
   * separately, after its handover.
   */
  public <T> void readProjects(
      List<T> items, ToLongFunction<T> getProjectId, BiConsumer<T, ProjectView> action) {
    ListMultimap<Integer, T> itemsByShard =
        Multimaps.index(items, item -> cluster.locate(getProjectId.applyAsLong(item)).shardId());
    for (int shardId : itemsByShard.keySet()) {
      try (ShardHandle shard = cluster.readShard(shardId)) {
        for (T item : itemsByShard.get(shardId)) {
          long projectId = getProjectId.applyAsLong(item);
          if (ProjectPlacements.isActive(shard.reader(), projectId)) {
            action.accept(item, shard.project(projectId));
          } else {
            try (ProjectHandle project = cluster.read(projectId)) {
              action.accept(item, project.view());
            }
          }
        }
      }
    }
  }

  private String selectNode(ShardLocation shard, Set<String> failedNodes) {
    List<String> nodes =
        shard.nodes().stream().filter(node -> !failedNodes.contains(node)).toList();
    if (nodes.isEmpty()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "shard %d of %s is unavailable".formatted(shard.shardId(), site.name()));
    }
    String self = cluster.nodeName();
    return nodes.contains(self) ? self : nodes.getFirst();
  }
}
