# No relay found a cluster that had restarted at new addresses

Mended. A relay looks its `--servers` up again every 2 s.

## How it showed

With `deploy/kubernetes`, pods that start anew have new addresses. After a stop of the whole cluster no relayed player could log in, and the relays' `/healthz` stayed well.

## Cause

The names were looked up once, at the start.

## Fix

A thread of its own looks them up, and replaces each relay thread's seeds. A lookup that finds nothing changes nothing.

## Tests

`a_relay_finds_servers_whose_name_has_a_new_address`, which gives a real relay a file of hosts of its own. No Kubernetes was run.

## Cost

One lookup of each name every 2 s.
