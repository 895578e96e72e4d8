// The page: the yard from above, with whatever is higher drawn brighter or larger.
// `src/page.rs` is the other side of `steer` and `query`.

import { Client, World } from 'surefoot-client';

const GAME = 'game.wasm';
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

export const client = new Client({ game: GAME, ticket: askForTicket });
$('kill').onclick = async () => {
  // With the focus, the button would take the game's keys for presses.
  $('kill').blur();
  const answer = await (await fetch(`play/${session}/kill-owner`, { method: 'POST' })).json();
  $('killed').value = answer.error ? `No server was killed: ${answer.error}.` : `Killed server ${answer}.`;
};

const held = new Set();
onkeydown = onkeyup = ({ type, code }) => {
  held[type === 'keydown' ? 'add' : 'delete'](code);
  const axis = (plus, minus) => held.has(plus) - held.has(minus);
  client.steer({ x: axis('ArrowRight', 'ArrowLeft'), z: axis('ArrowDown', 'ArrowUp'), jump: held.has('KeyJ') });
};

const world = await World.load({ game: GAME, seed: (await client.started).world_seed });
const { yard_m, blocks } = world.query();
const pen = $('view').getContext('2d');
const scale = $('view').width / (2 * yard_m + 2);
pen.setTransform(scale, 0, 0, scale, $('view').width / 2, $('view').height / 2);

function drawBlock({ centre: [x, y, z], half_size: [width, height, depth], tilt }) {
  pen.fillStyle = `hsl(${tilt ? 150 : 210} 20% ${Math.min(16 + 18 * (y + height + tilt), 55)}%)`;
  const across = width * Math.cos(tilt);
  pen.fillRect(x - across, z - depth, 2 * across, 2 * depth);
}

function drawPlayer({ position_m: [x, y, z] }, colour) {
  pen.fillStyle = colour;
  pen.beginPath();
  pen.arc(x, z, 0.25 + y / 6, 0, 2 * Math.PI);
  pen.fill();
}

requestAnimationFrame(function frame() {
  const [{ predicted }, others] = [client.poses(), client.neighbours()];
  pen.clearRect(-yard_m - 1, -yard_m - 1, 2 * yard_m + 2, 2 * yard_m + 2);
  blocks.forEach(drawBlock);
  for (const [, pose] of others) drawPlayer(pose, '#6f9fd0');
  if (predicted) drawPlayer(predicted, '#ffc857');
  const { status, corrections = 0 } = client.latest;
  $('status').textContent = `${status} · ${others.length} in sight · ${corrections} corrections`;
  requestAnimationFrame(frame);
});
