// Joins the world, and draws it every frame. `?transport=` and `?quality=` override the choices.

import init, { World } from '../pkg/skyreach_wasm.js';
import * as backend from './backend.js';
import { Controls } from './controls.js';
import { $, Hud, toast } from './hud.js';
import { Client } from './net/client.js';
import { Stage } from './scene/stage.js';
import { isPredicting, wireTools } from './tools.js';

const LOCATE_EVERY_MS = 400;

const options = new URLSearchParams(location.search);
/** A tab is one player, and a reload carries on from that player's saved state. */
const session = (sessionStorage.session ??= 2 ** 32 + crypto.getRandomValues(new Uint32Array(1))[0]).toString();

export const client = new Client();

async function ticket() {
  for (;;) {
    try {
      return await backend.ticket(session);
    } catch (error) {
      toast('Waiting for the cluster', error.message);
      await new Promise((resolve) => setTimeout(resolve, 500));
    }
  }
}

async function main() {
  const [{ token, world_seed, relays, views, local }] = await Promise.all([ticket(), init()]);
  const stage = new Stage($('view'), new World(BigInt(world_seed)), options.get('quality'));
  const controls = new Controls($('view'), (input) => client.tell('steer', input));
  const hud = new Hud(client);
  wireTools({ session, client, controls }, local);
  client.tell('join', { session, token, relays, views, transport: options.get('transport') });
  setInterval(() => backend.locate(session).then(hud.showLocation, () => {}), LOCATE_EVERY_MS);
  toast('Welcome to Skyreach', 'Run into a swirling column, then jump and hold Space to ride it up to the islands.');

  stage.everyFrame((seconds) => {
    controls.advance(seconds);
    const { predicted, confirmed } = client.poses();
    if (!predicted) return;
    const me = isPredicting() ? predicted : confirmed;
    stage.draw(seconds, { me, ghost: confirmed, others: client.neighbours(), aim: controls });
  });
}

main().catch((error) => {
  $('status').textContent = 'failed';
  toast('Skyreach could not start', error.message);
  throw error;
});
