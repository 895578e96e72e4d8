package main

// Forgeries of a living game's record.

import (
	"maps"
	"slices"
)

// changeWorlds alters the surroundings in every sight of a steady player, from a late state on.
func changeWorlds(change func(w, first *World)) func(*Record) {
	return func(r *Record) {
		from := steadyState(r, anyState)
		first := *from.World
		for _, e := range r.Events {
			if e.Kind == "state" && e.Session == from.Session && e.Tick > from.Tick {
				change(e.World, &first)
			}
		}
	}
}

// takeBack finds a change of facts that a steady player has just learnt, and undoes it for one state, with sound stamps.
func takeBack(fits func(old, w *World) bool) func(*Record) {
	return func(r *Record) {
		session, worlds := steadyState(r, anyState).Session, map[uint64]World{}
		eachOf(r, "state", func(e *Event) {
			if e.Session == session && e.World.Version != 0 {
				worlds[e.Tick] = *e.World
			}
		})
		ticks := slices.Sorted(maps.Keys(worlds))
		old, first := worlds[ticks[0]], worlds[ticks[1]]
		for !fits(&old, &first) || ticks[2] > ticks[0]+4 {
			ticks = ticks[1:]
			old, first = first, worlds[ticks[1]]
		}
		eachOf(r, "state", func(e *Event) {
			if e.Session != session || e.Tick < ticks[2] {
				return
			}
			for i, it := range first.Slots {
				if slot := &e.World.Slots[i]; it != old.Slots[i] && slot.LearnedAt == it.LearnedAt {
					if e.Tick == ticks[2] {
						*slot = old.Slots[i]
					}
					slot.LearnedAt = 1<<31 | uint32(min(e.Tick, ticks[2]+1))
				}
			}
			e.World.Updates += 8 * uint32(min(e.Tick-ticks[2]+1, 2))
		})
	}
}

// shiftTime gives a made-up player one state, whose time is so many ticks from the clock's.
func shiftTime(ticks float64) func(*Record) {
	return func(r *Record) {
		g := graft(r, "churning")
		g.now -= 0.99
		g.show("reference", 10, 10, 10)
		e := &g.Events[len(g.Events)-1]
		e.World = &World{Now: uint64(e.At*100 + ticks)}
	}
}

// changeReport alters every sight of one report of a steady player.
func changeReport(change func(*Event)) func(*Record) {
	return func(r *Record) {
		state := steadyState(r, anyState)
		for i := range r.Events {
			if e := &r.Events[i]; e.Kind == "report" && e.Session == state.Session && e.Tick == state.Tick&^15 {
				change(e)
			}
		}
	}
}

func init() {
	maps.Copy(forgeries, map[string]func(*Record){
		"time-on-time": shiftTime(0), // This one is sound.
		"time-ahead":   shiftTime(24),
		"time-behind":  shiftTime(-250),
		"time-falls":   changeWorlds(func(w, _ *World) { w.Now-- }),
		"time-jumps":   changeWorlds(func(w, _ *World) { w.Now++ }),
		"unheard-fact": changeWorlds(func(w, first *World) { w.Slots = first.Slots }),
		"unfelt-fact":  changeWorlds(func(w, _ *World) { w.Wind++ }),
		"earlier-fact": takeBack(func(old, w *World) bool { return old.known(wind).ID != 0 && old.known(wind).ID != w.known(wind).ID }),
		"revived-fact": takeBack(func(old, w *World) bool { return old.known(door).ID != 0 && w.known(door).ID == 0 }),
		"two-worlds": func(r *Record) {
			twin := *steadyState(r, anyState)
			world := *twin.World
			world.Updates++
			twin.World = &world
			r.Events = append(r.Events, twin)
		},
		"lost-fact": func(r *Record) {
			put := late(r, func(e *Event) bool { return e.Kind == "put" && e.Client >= firstStone && e.Text == "confirmed" })
			e := late(r, func(e *Event) bool { return e.Kind == "fact" && e.ID == put.ID && e.Began > put.At })
			e.ID, e.Number = 0, 0
		},
		"reused-revision": func(r *Record) {
			first := r.Events[slices.IndexFunc(r.Events, func(e Event) bool { return e.Kind == "fact" && e.ID != 0 })]
			late(r, func(e *Event) bool { return e.Kind == "fact" && e.ID > first.ID }).Number = first.Number
		},
		"fact-that-corrects": func(r *Record) {
			for _, e := range r.Events {
				if e.Kind == "put" && e.Client == wind {
					r.Events = append(r.Events, Event{Kind: "corrected", Session: r.Events[0].Session, ID: e.ID, At: e.At})
				}
			}
		},
		"lost-event":       changeReport(func(e *Event) { e.Text = "" }),
		"late-event":       changeReport(func(e *Event) { e.At, e.Epoch = e.At+3, e.Epoch+1<<30 }),
		"early-event":      func(r *Record) { eachOf(r, "report", func(e *Event) { e.At -= min(0.3, (e.At-r.Events[0].At)/20) }) },
		"mistimed-event":   func(r *Record) { eachOf(r, "report", func(e *Event) { e.ID++ }) },
		"unreported-drops": func(r *Record) { eachOf(r, "gap", func(e *Event) { e.Number = 0 }) },
		"false-gap":        func(r *Record) { late(r, func(e *Event) bool { return e.Kind == "gap" }).Text = "loss" },
		"invented-event": func(r *Record) { // It comes before all others, and so in order.
			r.Events = append(r.Events, Event{Kind: "report", Session: r.Events[0].Session, Tick: 1, Steps: 1, At: r.Events[0].At})
		},
	})
}

func eachOf(r *Record, kind string, change func(*Event)) {
	for i := range r.Events {
		if r.Events[i].Kind == kind {
			change(&r.Events[i])
		}
	}
}
