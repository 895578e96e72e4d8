# Contact in the bindings and the demo

The engine had contact, but only rules in Rust could use it, and nobody could play it in a browser.

## Rules in C

A library of rules is loaded by `surefoot-host` and is not linked to `libsurefoot_c`, so a step cannot call `surefoot_near_slide`. These were weighed on paper, and only the last was built:

| Option | Against it |
| --- | --- |
| Export the helpers from the host program | It needs `-rdynamic` on Linux and an import library on Windows, and rules then link differently on the server and in the client |
| Put the slide in the header, as C | Two copies of fixed-point arithmetic that must agree to the bit. The step would also need the latest offer and the fence, which a game must not read, or its client could not predict it |
| Pass an array of bodies, and slide in the engine after the step | Where a body is taken to be depends on where the player stands, and the game's walls must be applied inside the slide |
| **Hand the step a struct of function pointers** | An indirect call for each helper, and a copy of the bodies if the step asks for them. Neither was timed |

The table gains `contact` and `riding` at its end, within version 6, which is unreleased. Rover, Windy and Dungeons, compiled from `5205a21d` with its header, load and serve.

`Loaded::from_built`, which C clients use, drops the verdict of the engine's check. A bad `touch_offset` would have been a panic at the first step. So the table's own check calls `Contact::check_within`, and the result is `BAD_RULES`.

## The clients

No binding needed new code to predict, since `Client::push_input` names the offer. They gained only questions: the near bodies, a rider's mount and the count of marks.
`sdk/tests/contact.test.js` has one scene for all of them. A player runs into a guard, leans on it and climbs on. Chromium (through a kill, at a round trip of 105 ms), C, C#, Bevy and a game with rules in C each stopped at exactly 800 mm, with no correction and no mark.

A script then chased the nearest of 20 bots in Chromium for 18 s, at 105 ms, and touched one in 54% of its samples. It had 14 corrections, of 1.0 m in all, and 22 marked steps. That was one run, of a debug build on four busy cores. No person has played it.

## Why the game in the browser is Hockey

Puck's layout is pinned by stored samples and by the C and C# examples. The tutorial instead ends with the edits that give a new game contact, and `new-game.test.js` applies them and plays the result.

Skyreach has no contact, in the demo or anywhere. Its state has 1,200 bytes of the 1,216 allowed, and contact needs 28 more: 16 for the world's time and 12 for `Touch`.
So the demo would be a second game with a shorter trail, and would need a server and a lab of its own, each of which compiles the engine again. The browser's tests also hold the demo to no filler and no correction among bots, and a game with contact keeps neither.
This was not built.
