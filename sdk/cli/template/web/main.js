// The page: keys in, circles out. `src/page.rs` is the other side of `steer` and `query`.

import { Client, World } from 'surefoot-client';

/** `up` serves the cluster's world file, which is empty if it has none. */
const FILES = { game: 'game.wasm', worldFile: 'play/world' };
const $ = (id) => document.getElementById(id);

/** A tab is one player, and a reload carries on from that player's saved state. */
const session = (sessionStorage.session ??= 2 ** 32 + crypto.getRandomValues(new Uint32Array(1))[0]);

/** `up` stands in for your backend, and takes a player's word for who it is. Yours needs logins. */
async function askForTicket() {
  for (;;) {
    const response = await fetch(`play/${session}/ticket`, { method: 'POST' });
    if (response.ok) return response.json();
    $('status').textContent = (await response.json()).error;
    await new Promise((resolve) => setTimeout(resolve, 500));
  }
}

export const client = new Client({ ...FILES, ticket: askForTicket });
$('kill').onclick = async () => {
  // With the focus, the button would take the game's keys for presses.
  $('kill').blur();
  const answer = await (await fetch(`play/${session}/kill-owner`, { method: 'POST' })).json();
  $('killed').value = answer.error ? `No server was killed: ${answer.error}.` : `Killed server ${answer}.`;
};

const held = new Set();
const axis = (plus, minus) => held.has(plus) - held.has(minus);
const steer = (aim) => client.steer({ x: axis('ArrowRight', 'ArrowLeft'), z: axis('ArrowDown', 'ArrowUp'), aim });
onkeydown = onkeyup = ({ type, code }) => {
  held[type === 'keydown' ? 'add' : 'delete'](code);
  steer();
};

const world = await World.load({ ...FILES, seed: (await client.started).world_seed });
const { rink_m } = world.query();
const pen = $('view').getContext('2d');
const scale = $('view').width / (2 * rink_m + 2);
pen.setTransform(scale, 0, 0, scale, $('view').width / 2, $('view').height / 2);

function drawPlayer({ position_m: [x, , z] }, colour) {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.arc(x, z, 1, 0, 2 * Math.PI);
  pen.fill();
}

function drawSweeper({ position_m: [x, , z], heading }) {
  pen.fillStyle = '#d98ad9';
  pen.beginPath();
  for (const turn of [0, 2.5, -2.5]) pen.lineTo(x + 2 * Math.cos(heading + turn), z + 2 * Math.sin(heading + turn));
  pen.fill();
}

function drawLevel({ world_time, is_door_open }) {
  const box = (colour, [x, z, reach], depth = reach) => {
    pen.fillStyle = colour;
    pen.fillRect(x - reach, z - depth, 2 * reach, 2 * depth);
  };
  const { ferry, door, plate } = world.query(world_time);
  box('#35586e', ferry);
  box('#4f7a4a', plate);
  box('#8a97a3', [0, door[1], rink_m], 0.4);
  box(is_door_open ? '#1c2b3a' : '#c0563f', door, 0.5);
}

/** A neighbour is seen a little in the past. If it was on the ferry then, it has come along since. */
function withTheFerry({ position_m: [x, y, z], world_time }, now) {
  const [[thenX, thenZ, reach], [nowX]] = [world.query(world_time).ferry, world.query(now).ferry];
  // The shift fades out around the ferry, so that nobody jumps while getting on or off.
  const share = Math.min(Math.max(1 - (Math.max(Math.abs(x - thenX), Math.abs(z - thenZ)) - reach) / 3, 0), 1);
  return { position_m: [x + (nowX - thenX) * share, y, z] };
}

/** The last frame's neighbours: each one's pose, and where that was drawn. */
let onScreen = [];

$('view').onpointerdown = ({ offsetX, offsetY, target: { clientWidth } }) => {
  const [x, z] = [offsetX, offsetY].map((pixels) => (pixels / clientWidth - 0.5) * (2 * rink_m + 2));
  const miss = ({ position_m }) => [x - position_m[0], 0, z - position_m[2]];
  const [nearest] = onScreen.toSorted((a, b) => Math.hypot(...miss(a)) - Math.hypot(...miss(b)));
  if (!nearest) return;
  // Each neighbour is drawn at a moment of its own, so a shot names that of the one it is meant for.
  const { position_m, guessed_m = [0, 0, 0], world_time } = nearest.pose;
  steer({ position_m: miss(nearest).map((metres, along) => position_m[along] - guessed_m[along] + metres), world_time });
  steer();
};

requestAnimationFrame(function frame() {
  const [{ predicted }, others] = [client.poses(), client.neighbours()];
  pen.clearRect(-rink_m - 1, -rink_m - 1, 2 * rink_m + 2, 2 * rink_m + 2);
  if (predicted) {
    drawLevel(predicted);
    onScreen = others.map(([, pose]) => ({ pose, ...withTheFerry(pose, predicted.world_time) }));
    for (const other of onScreen) drawPlayer(other, '#6f9fd0');
    for (const [, pose] of client.figures()) drawSweeper(pose);
    drawPlayer(predicted, '#ffc857');
  }
  const { status, needs_update, corrections = 0, progress_losses, time_percent } = client.latest;
  const slow = time_percent < 100 ? ` · the servers are overloaded: ${time_percent}% speed` : '';
  const loss = progress_losses ? ' · saved progress was lost' : '';
  $('status').textContent = needs_update ? 'The game has been patched: reload this page.' : `${status} · ${others.length} in sight · ${corrections} corrections${slow}${loss}`;
  requestAnimationFrame(frame);
});
