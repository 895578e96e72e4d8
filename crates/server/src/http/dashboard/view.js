// Draws the figures. Whatever a server says goes in as text, never as HTML.

/** A hold beyond half of the 20 ms for a whole reply is a warning. */
const SLOW_MS = 10;
/** The share on time is of so long. */
const JUDGED_MS = 5000;

export const $ = (id) => document.getElementById(id);

function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const number = (value, digits = 0) =>
  value?.toLocaleString('en', { minimumFractionDigits: digits, maximumFractionDigits: digits }) ?? '–';
const ms = (value) => (value === undefined ? '–' : `${number(value, value < 10 ? 1 : 0)} ms`);
const percent = (share) => (share === undefined ? '–' : `${number(share * 100, 2)}%`);
const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? '' : 's'}`;
const toned = (className, text) => make('span', { className }, text);
const row = (...cells) => make('tr', {}, ...cells.map((cell) => make('td', {}, ...[cell].flat())));

function gauge(part) {
  if (!Number.isFinite(part)) return '–';
  return [`${number(part * 100)}%`, make('meter', { value: part, low: 0.7, high: 0.9, optimum: 0 })];
}

function plot(canvas, values) {
  const [width, height] = [canvas.clientWidth, canvas.clientHeight].map((size) => size * devicePixelRatio);
  const pen = Object.assign(canvas, { width, height }).getContext('2d');
  const top = 1.15 * Math.max(...values.map((value) => value ?? 0), 1e-9);
  const [x, y] = [(index) => width * (index / Math.max(1, values.length - 1)), (value) => (height - 2) * (1 - value / top)];
  const points = values.flatMap((value, index) => (value === undefined ? [] : [[x(index), y(value)]]));
  if (!points.length) return;
  pen.strokeStyle = pen.fillStyle = getComputedStyle(canvas).color;
  pen.lineWidth = 1.5 * devicePixelRatio;
  points.forEach((point) => pen.lineTo(...point));
  pen.stroke();
  pen.lineTo(points.at(-1)[0], height);
  pen.lineTo(points[0][0], height);
  pen.globalAlpha = 0.15;
  pen.fill();
}

function showTiles(status, history, [failover]) {
  const now = history.at(-1);
  // No server counts the inputs of players who have no leader.
  const pause = Date.now() - failover?.at_unix_ms < JUDGED_MS && `not counting a failover's pause of ${number(failover.paused_ms)} ms`;
  const tiles = [
    ['sessions', 'Sessions', number(now.sessions), `of ${number(now.session_limit)} at most`, 'info'],
    ['inputs', 'Inputs a second', number(now.inputs), `on ${number(now.cores, 2)} cores`, 'info'],
    ['onTime', 'Inputs on time', percent(now.onTime), pause || `${plural(now.late.length, 'server')} under 99%`, pause || now.late.length ? 'warn' : 'good'],
    ['p99', 'Reply hold, p99', ms(now.p99), `median ${ms(now.p50)}`, now.p99 > SLOW_MS ? 'warn' : 'info'],
    ['fit', 'Servers fit', number(now.fit), `of ${now.servers.length}`, now.fit < now.servers.length ? 'warn' : 'good'],
    ['exposed', 'Shards not protected', number(now.exposed), `of ${number(status.shards.length)}`, now.exposed ? 'warn' : 'good'],
  ];
  $('tiles').replaceChildren();
  for (const [name, title, value, note, className] of tiles) {
    const canvas = make('canvas', { className });
    $('tiles').append(make('section', {}, make('h2', {}, title), make('b', {}, value), make('small', {}, note), canvas));
  }
  $('tiles').querySelectorAll('canvas').forEach((canvas, index) => plot(canvas, history.map((it) => it[tiles[index][0]])));
}

function onTime({ sessions, on_time_share, breach, ejection }) {
  const [share, [cause] = []] = [percent(sessions ? on_time_share : undefined), (sessions && breach) || ejection];
  return cause ? toned('warn', `${share} · ${cause}`) : share;
}

function serverRow(it) {
  const tone = { fit: 'good', draining: 'info', down: 'bad' }[it.condition] ?? 'warn';
  return row(
    [make('b', {}, `${it.id}`), make('small', {}, `${it.admin} · ${plural(it.loads.length, 'worker')}`)],
    it.zone || '–',
    toned(tone, `● ${it.condition.replaceAll('_', ' ')}`),
    onTime(it),
    number(it.shards.length),
    number(it.sessions),
    gauge(it.sessions / it.session_limit),
    number(it.inputs),
    gauge(it.cores / it.loads.length),
    ms(it.p50),
    toned(it.p99 > SLOW_MS ? 'warn' : '', ms(it.p99)),
    number(it.fillers),
    number(it.dropped),
  );
}

function showShards(status, servers) {
  const cell = ({ id, epoch, followers, health }) =>
    make('i', { className: health.is, title: `Shard ${id}, epoch ${epoch}: ${health.is}. Followers: ${followers.map((it) => it.server).join(', ') || 'none'}` });
  const groups = servers.map((it) => [`Server ${it.id}`, it.shards]);
  const leaderless = status.shards.filter((shard) => !shard.leader);
  if (leaderless.length) groups.push(['Nobody yet', leaderless]);
  $('shards').replaceChildren(...groups.flatMap(([name, shards]) => [make('span', {}, name), make('div', {}, ...shards.map(cell))]));

  const reasons = status.shards.flatMap((shard) => shard.health.because ?? []);
  const stall = (reason) => make('li', {}, `${plural(reasons.filter((it) => it === reason).length, 'shard')} stalled: ${reason}`);
  $('stalls').replaceChildren(...[...new Set(reasons)].slice(0, 5).map(stall));
  $('remedy').hidden = !reasons.length;

  const { advice, found_by, unsaved } = status.store;
  const textContent = `For servers ${found_by.join(', ')}, ${advice}. Waiting to be saved: ${plural(unsaved, 'player')}.`;
  Object.assign($('store'), { textContent, hidden: !advice });
}

function lateness([worst, ...others]) {
  const rest = others.length ? `. So ${others.length === 1 ? 'is 1 other' : `are ${others.length} others`}` : '';
  return `server ${worst.id} is late for ${number(100 * (1 - worst.on_time_share), 1)}% of its inputs: ${worst.breach[1]}${rest}`;
}

function verdict(status, { fit, servers, late, ejected: [ejected], edges }) {
  const count = (health) => status.shards.filter((shard) => shard.health.is === health).length;
  if (count('stalled')) return [`${plural(count('stalled'), 'shard')} stalled: players there cannot move`, 'bad'];
  if (!status.coordinator_reachable) return ['The coordinator is out of reach: no shard can fail over', 'bad'];
  if (status.store.advice) return [`The player store is ${status.store.health.replace('_', ' ')}: logins may wait`, 'bad'];
  if (status.store.facts_trouble) return ["The world's facts are in doubt: see `surefoot status`", 'bad'];
  if (count('unprotected')) return [`${plural(count('unprotected'), 'shard')} unprotected: another crash could stall play`, 'warn'];
  if (count('moving')) return [`${plural(count('moving'), 'shard')} not served at the moment`, 'info'];
  const silent = edges.find((it) => it.isSilent);
  const but = (trouble) => [`Every shard would survive a crash, but ${trouble}`, 'warn'];
  if (late.length) return but(lateness(late));
  if (ejected) return but(`server ${ejected.id} is ejected for its late inputs: ${ejected.ejection[1]}`);
  if (silent) return but(`${silent.role.toLowerCase()} ${silent.address} has been silent for ${number(silent.silence)} s`);
  if (fit < servers.length) return [`Every shard is protected, with ${plural(servers.length - fit, 'server')} out`, 'warn'];
  return ['Every shard would survive a crash', 'good'];
}

export function showTrouble(textContent, className) {
  Object.assign($('verdict'), { textContent, className });
  document.querySelector('main').className = 'stale';
}

export function show(status, history, failovers) {
  const now = history.at(-1);
  const [textContent, className] = verdict(status, now);
  Object.assign($('verdict'), { textContent, className });
  Object.assign(document.querySelector('main'), { hidden: false, className: '' });
  $('about').textContent = `${status.game} v${status.game_version} · as server ${status.seen_by} sees it${status.store.embedded ? ' · embedded store: one copy, not for production' : ''}`;
  showTiles(status, history, failovers);
  $('servers').replaceChildren(...now.servers.map(serverRow));
  showShards(status, now.servers);
  const edge = (it) => row(it.role, it.address, it.isSilent ? toned('bad', `● silent for ${number(it.silence)} s`) : toned('good', '● up'));
  $('edges').replaceChildren(...now.edges.map(edge));
  $('edge').hidden = !now.edges.length;
  const failover = (it) => row(new Date(it.at_unix_ms).toLocaleString(), `server ${it.from}`, number(it.shards), `${number(it.paused_ms)} ms`);
  $('failovers').replaceChildren(...(failovers.length ? failovers.map(failover) : [row('None seen', '', '', '')]));
}
