// The container image is built and run, and the manifests are held to Kubernetes' own schemas.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync, readdirSync, statSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';

import { firstPort, root, scratch, sdk, sh, target, until } from './rig.js';

test('buildah builds the image, which has no debug symbols, and runs a cluster in it', async (t) => {
  const dir = scratch(t);
  // The images are kept here, and not among those of whoever runs the test.
  const storage = `[storage]\ndriver = "vfs"\ngraphroot = "${dir}/images"\nrootless_storage_path = "${dir}/images"\nrunroot = "${dir}/run"\n`;
  writeFileSync(join(dir, 'storage.conf'), storage);
  const env = { ...process.env, CONTAINERS_STORAGE_CONF: join(dir, 'storage.conf') };
  await sh(`deploy/build-image '${target}/release/surefoot' surefoot-test`, { env });
  await sh('buildah from --pull-never --name tried surefoot-test', { env });

  const program = join(dir, 'surefoot');
  // Anyone but root can mount an image only in a namespace of their own.
  await sh(`${process.getuid() === 0 ? '' : 'buildah unshare'} sh -c 'cp "$(buildah mount tried)/usr/local/bin/surefoot" "${program}"'`, { env });
  assert.doesNotMatch(await sh(`readelf --sections --wide '${program}'`), /\.debug_(info|line|str)/);
  t.diagnostic(`the program has ${(statSync(program).size / 1e6).toFixed(1)} MB`);

  // This runs as the image's own user, and sees only the image's files.
  const inside = ['surefoot', 'up', '--dir', '/var/lib/surefoot', '--port', firstPort()];
  const up = spawn('buildah', ['run', '--isolation', 'chroot', 'tried', '--', ...inside], { env, stdio: ['ignore', 'pipe', 'inherit'] });
  const exited = once(up, 'exit');
  let printed = '';
  up.stdout.on('data', (text) => (printed += text));
  try {
    await until('every shard is protected', () => /shards: \d+ protected;/.test(printed));
  } finally {
    up.kill('SIGINT');
    await exited;
  }
});

test('every manifest is valid, and a misspelt key would not be', async (t) => {
  const validate = (files) => sh(`'${sdk('python/bin/kubernetes-validate')}' --strict ${files} 2>&1`);
  const files = readdirSync(join(root, 'deploy/kubernetes')).filter((it) => it.endsWith('.yaml') && it !== 'kustomization.yaml');
  const printed = await validate(files.map((file) => `deploy/kubernetes/${file}`).join(' '));
  const read = (file) => readFileSync(join(root, 'deploy/kubernetes', file), 'utf8');
  // It passes over a kind that it has no schema for, so count what it did validate.
  const objects = files.map(read).join('\n').match(/^kind:/gm).length;
  assert.equal(printed.match(/passed for resource/g).length, objects);
  assert.deepEqual(read('kustomization.yaml').match(/resources: \[(.*)\]/)[1].split(', ').sort(), files.sort());
  t.diagnostic(`${objects} objects in ${files.length} files`);

  const misspelt = join(scratch(t), 'servers.yaml');
  writeFileSync(misspelt, read('servers.yaml').replace('readOnlyRootFilesystem', 'readOnlyRootFileSystem'));
  await assert.rejects(validate(`'${misspelt}'`), /readOnlyRootFileSystem/);
});
