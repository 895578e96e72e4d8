# A wildcard socket answered from the wrong address

Mended.

## How it showed

With `0.0.0.0` bound and a machine's second address advertised, no player behind a NAT could log in or get views. `/readyz` was well, and nothing was logged.

## Cause

The kernel chose each source by its routes.

## Fix

`UdpEndpoint::serve_at` remembers which address each peer has asked. A peer who has asked nothing, as when a new leader speaks first, is sent to from the advertised address. Only exceptions are stored, so the table is empty in the usual case, and a socket with one address has none. Its cost was not measured.

| Option | Why not |
| --- | --- |
| Always send from the advertised address | Behind a cloud's one-to-one NAT it is not the host's, and a relay advertises nothing |
| Keep the asked address in the session | It is replicated, and means nothing on another server. Relays, carriers and view servers would each need their own |
| Do it for every wildcard socket | A relay's socket towards the servers would cling to an address that the host has lost |

## Tests

`a_wildcard_socket_answers_from_the_address_that_was_asked_and_else_from_the_advertised_one`, and `servers_relays_and_view_servers_on_a_wildcard_speak_from_the_advertised_address`, with real programs, carried players and a crash.
