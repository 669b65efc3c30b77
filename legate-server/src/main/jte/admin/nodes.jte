@import static dev.legate.server.web.page.Formats.formatConstant
@import dev.legate.cluster.ShardLocation
@import dev.legate.cluster.admin.NodeDescription
@import java.util.List
@param List<NodeDescription> nodes
@param List<ShardLocation> shards
<section id="nodes" class="card">
  <div class="card-header"><h2>Nodes and shards</h2><span class="muted small">Shard 0 holds the catalog.</span></div>
  <ul class="item-list">
    @for(NodeDescription node : nodes)
      <li>
        <div class="grow">
          <strong>${node.address().name()}</strong>
          <span class="badge ${node.state() == NodeDescription.State.READY ? "success" : "danger"}">${formatConstant(node.state())}</span>
          @if(node.leaving())
            <span class="badge warning">leaving</span>
          @endif
          <code class="muted">${node.address().host()}:${node.address().rpcPort()}</code>
          @for(var problem : node.problems().entrySet())
            <p class="toned danger small">Shard ${problem.getKey()}: ${problem.getValue()}</p>
          @endfor
        </div>
        @for(int shard : node.shards())
          <span class="badge ${node.ledShards().contains(shard) ? "accent" : "neutral"}">${node.ledShards().contains(shard) ? "leads" : "follows"} ${shard}</span>
        @endfor
        @for(int shard : node.movingShards())
          <span class="badge warning">moving ${shard}</span>
        @endfor
      </li>
    @endfor
    @for(ShardLocation shard : shards)
      @if(nodes.stream().noneMatch(node -> node.ledShards().contains(shard.shardId())))
        <li class="toned danger">@template.ui.icon("warning") Shard ${shard.shardId()}, on ${String.join(", ", shard.nodes())}, has no leader.</li>
      @endif
    @endfor
  </ul>
</section>
