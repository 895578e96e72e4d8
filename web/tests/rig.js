// A real cluster under `surefoot up`, and a real Chromium that draws in software.

import { execSync, spawn } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';

import { chromium } from 'playwright-core';

import { built } from './built.js';

export const BOTS = 20;

const SLOT = Number(process.env.NEXTEST_TEST_GLOBAL_SLOT ?? randomInt(80));

/** The first of a hundred ports that no other running test has: nextest gives each a slot of its own. */
export const firstPort = () => `${20_000 + 100 * SLOT}`;

/** Returns the first true thing that `ask` gives. */
export async function until(what, ask, withinMs = 30_000) {
  for (const deadline = Date.now() + withinMs; Date.now() < deadline; await sleep(50)) {
    const answer = await ask();
    if (answer) return answer;
  }
  throw new Error(`timed out waiting until ${what}`);
}

export const UP = [built('surefoot'), 'up', '--page', fileURLToPath(new URL('..', import.meta.url))];
const SKYREACH = [...UP, '--bots', `${BOTS}`];

/** Runs `up`, or a command that ends by becoming it. `options` are those of `spawn`, and `world`: a directory that outlives the cluster. */
export async function startCluster([program, ...flags] = SKYREACH, { world, ...options } = {}) {
  const dir = world ?? mkdtempSync(join(tmpdir(), 'surefoot-web-'));
  flags.push('--dir', dir, '--port', firstPort());
  const up = spawn(program, flags, { stdio: ['ignore', 'pipe', 'inherit'], ...options });
  const exited = once(up, 'exit');
  const [line] = await Promise.race([once(createInterface(up.stdout), 'line'), exited]);
  if (typeof line !== 'string') throw new Error(`${program} ended with ${line}`);
  const url = line.match(/http:\/\/[^/]+\//)[0];
  const read = (name) => readFileSync(join(dir, name), 'utf8');
  const isWhole = async () => {
    const { status } = await (await fetch(`${url}dashboard/figures`)).json();
    const isFit = (server) => server.loads.every((load) => load.condition === 'fit' && load.shards > 0);
    return status?.servers.every(isFit) && status.shards.every((shard) => shard.health.is === 'protected');
  };
  return {
    url,
    pid: up.pid,
    dir,
    servers: () => read('cluster').split(','),
    adminToken: () => read('secrets.toml').match(/admin = \[\s*"(.+?)"/)[1],
    whole: () => until('the cluster is whole', isWhole),
    async stop() {
      up.kill('SIGINT');
      await exited;
      if (!world) rmSync(dir, { recursive: true });
    },
  };
}

export function startBrowser() {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? execSync('command -v chromium', { encoding: 'utf8' }).trim(),
    args: ['--use-angle=swiftshader', '--enable-unsafe-swiftshader'],
  });
}

/** A tab that closes with the test `t`, and fails it on any uncaught error. */
export async function openTab(t, browser) {
  const page = await browser.newPage({ viewport: { width: 800, height: 500 } });
  const errors = [];
  page.on('pageerror', (error) => errors.push(error));
  t.after(async () => {
    await page.close();
    if (errors.length) throw errors[0];
  });
  return page;
}
