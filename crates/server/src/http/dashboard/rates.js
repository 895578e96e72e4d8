// Turns two readings of the counters into rates and percentiles, for each server and in all.

/** Relays and view servers call many times a second, so one that no server has heard for this long is gone. */
const SILENT_AFTER_S = 2;

const sum = (list, of) => list.reduce((total, it) => total + (of(it) ?? 0), 0);

/** In milliseconds, by a straight line within its bucket, as Prometheus does it. */
function percentile(part, held, boundsUs) {
  const rank = part * held.at(-1);
  if (!rank) return undefined;
  const index = held.findIndex((count) => count >= rank);
  if (index === boundsUs.length) return boundsUs.at(-1) / 1000;
  const [below, low] = [held[index - 1] ?? 0, boundsUs[index - 1] ?? 0];
  return (low + ((boundsUs[index] - low) * (rank - below)) / (held[index] - below)) / 1000;
}

const holds = (held, boundsUs) => ({ p50: percentile(0.5, held, boundsUs), p99: percentile(0.99, held, boundsUs) });

/** Counts as `ClusterStatus::sessions` does: a dead worker's last report outlives the takeover of its shards. */
function sessions(server, shards) {
  const served = shards.filter((shard) => ['protected', 'unprotected'].includes(shard.health.is));
  const counts = server.loads.map((load, index) => {
    const owned = served.filter((shard) => shard.leader?.index === index).length;
    return load.shards && Math.floor(load.sessions * Math.min(1, owned / load.shards));
  });
  return sum(counts, (count) => count);
}

function serverRates(server, before, now) {
  const shards = now.status.shards.filter((shard) => shard.leader?.server === server.id);
  const fit = server.loads.filter((load) => load.condition === 'fit');
  // Gossip takes over a second to miss a server, and has its last figures meanwhile.
  const answers = server.id in now.totals;
  const row = {
    ...server,
    ...(answers && now.punctuality[server.id]),
    ejection: now.ejections[server.id],
    condition: server.loads.find((load) => load.condition !== 'fit')?.condition ?? (answers ? 'fit' : 'not_answering'),
    sessions: sessions(server, shards),
    session_limit: sum(answers ? fit : [], (load) => load.session_limit),
    shards,
  };
  const [old, fresh] = [before?.totals[server.id], now.totals[server.id]];
  // A restart begins its counters again.
  if (!old || !fresh || fresh.cpu_s < old.cpu_s) return row;
  const rate = (name) => ((fresh[name] - old[name]) * 1000) / (now.at - before.at);
  const held = fresh.held.map((count, index) => count - old.held[index]);
  const [inputs, fillers, dropped, cores] = ['inputs', 'fillers', 'dropped', 'cpu_s'].map(rate);
  return { ...row, inputs, fillers, dropped, cores, held, ...holds(held, now.bounds_us) };
}

/** Each of `kind`, by the server that has heard it last. */
function edges(role, kind, totals) {
  const silences = new Map();
  for (const [address, silence] of Object.values(totals).flatMap((it) => Object.entries(it[kind]))) {
    silences.set(address, Math.min(silence, silences.get(address) ?? Infinity));
  }
  return [...silences].sort().map(([address, silence]) => ({ role, address, silence, isSilent: silence > SILENT_AFTER_S }));
}

export function rates(before, now) {
  const servers = now.status.servers.map((server) => serverRates(server, before, now));
  const total = (name) => (servers.some((it) => name in it) ? sum(servers, (it) => it[name]) : undefined);
  const held = [...now.bounds_us, Infinity].map((_, index) => sum(servers, (it) => it.held?.[index]));
  const judged = servers.filter((it) => 'on_time_share' in it && it.sessions);
  const players = sum(judged, (it) => it.sessions);
  return {
    servers,
    edges: [...edges('Relay', 'relays', now.totals), ...edges('View server', 'views', now.totals)],
    onTime: players ? sum(judged, (it) => it.on_time_share * it.sessions) / players : undefined,
    late: judged.filter((it) => it.breach).sort((a, b) => a.on_time_share - b.on_time_share),
    ejected: servers.filter((it) => it.ejection),
    ...Object.fromEntries(['sessions', 'session_limit', 'inputs', 'cores'].map((name) => [name, total(name)])),
    ...holds(held, now.bounds_us),
    fit: servers.filter((it) => it.condition === 'fit').length,
    exposed: now.status.shards.filter((shard) => shard.health.is !== 'protected').length,
  };
}
