// Evaluates each line of its input beside a Chromium, and prints the outcome as a line of JSON.

import { createInterface } from 'node:readline';

const { startBrowser } = await import(`${process.env.SUREFOOT_CHECKOUT}/web/tests/rig.js`);
Object.assign(globalThis, { browser: await startBrowser(), tabs: [] });

for await (const line of createInterface(process.stdin)) {
  try {
    console.log(JSON.stringify({ value: await eval(`(async () => ${JSON.parse(line)})()`) }));
  } catch (error) {
    console.log(JSON.stringify({ error: error.message }));
  }
}
