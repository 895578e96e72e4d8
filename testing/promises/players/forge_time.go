package main

// Forgeries for the judges of time, of marks and of logins.

import (
	"maps"
	"slices"
)

// delay has every state of the session of `from` arrive later, from that one on. It drops the recorder's hiccups, which might excuse that.
func delay(r *Record, from Event, seconds float64) {
	r.Events = slices.DeleteFunc(r.Events, func(e Event) bool { return e.Kind == "hiccup" })
	for i := range r.Events {
		if e := &r.Events[i]; e.Kind == "state" && e.Session == from.Session && e.At >= from.At {
			e.At += seconds
		}
	}
}

// delayWithin makes a player late, just as the schedule is said to demand something.
func delayWithin(r *Record, demand Event, seconds float64) {
	from := *steadyState(r, anyState)
	delay(r, from, seconds)
	demand.Began, demand.At = from.At-0.1, from.At+1
	r.Events = append(r.Events, demand)
}

func dropFaults(r *Record) {
	r.Events = slices.DeleteFunc(r.Events, func(e Event) bool { return e.Kind == "fault" })
}

func each(r *Record, kind string, change func(*Event)) {
	for i := range r.Events {
		if r.Events[i].Kind == kind {
			change(&r.Events[i])
		}
	}
}

func init() {
	maps.Copy(forgeries, map[string]func(*Record){
		"miscounted-fillers": func(r *Record) { steadyState(r, anyState).Fillers += 5 },
		"unmarked-fillers":   func(r *Record) { each(r, "fillers", func(e *Event) { e.Kind = "nothing" }) },
		"false-filler-mark": func(r *Record) {
			e := steadyState(r, anyState)
			r.Events = append(r.Events, Event{Kind: "fillers", At: e.At, Session: e.Session, Client: e.Client, Number: e.Tick, Tick: e.Tick})
		},
		"old-state-after-login": func(r *Record) {
			g := graft(r, "churning")
			g.show("reference", 5, 5, 5)
			g.show("reference", 10, 10, 10)
			for _, tick := range []uint32{10, 5} {
				g.show("reference", uint64(tick), 10, tick)
				g.Events[len(g.Events)-1].Client = 2
			}
			g.Events[len(g.Events)-1].Began = 0
		},
		"returning-client": func(r *Record) {
			rewrite(r, func(runs []Run, step uint32) []Run {
				return append(runs, Run{step, 0xabcdef00, uint64(step) + 1}, Run{step + 1, lastSender(runs), uint64(step) + 2})
			})
		},
		"input-sent-later": func(r *Record) {
			from := *steadyState(r, anyState)
			each(r, "sent", func(e *Event) { e.At += 60 * float64(number(e.Session == from.Session && e.Tick >= from.Tick)) })
		},
		"invented-command": func(r *Record) {
			rewrite(r, func(runs []Run, step uint32) []Run {
				return append(runs, Run{step, isCommand, 1 << 60}, Run{step, 0, 0})
			})
		},
		"lost-command": func(r *Record) {
			e := steadyState(r, anyState)
			r.Events = append(r.Events, Event{Kind: "receipt", Text: "API", At: e.At, Session: e.Session, ID: 1 << 60, Tick: e.Tick})
		},
		"ahead-of-the-clock": func(r *Record) { graft(r, "churning").show("read", 400, 10, 400) },
		"banked-time": func(r *Record) { // Its input is sent long after its login, and 5 s of steps follow in one.
			g := graft(r, "churning")
			g.now += 60
			g.Events[len(g.Events)-1].At = g.now
			g.show("feed", 10, 10, 10)
			g.show("feed", 510, 10, 510)
			g.Events[len(g.Events)-2].Began = 0
		},
		"late-replies":      func(r *Record) { dropFaults(r); each(r, "sent", func(e *Event) { e.Began -= 0.021 }) },
		"late-bystander":    func(r *Record) { delayWithin(r, Event{Kind: "punctual", Text: "T4", Host: 99}, 0.2) },
		"bad-machine-stays": func(r *Record) { delayWithin(r, Event{Kind: "punctual", Text: "T7"}, 0.2) },
		"slow-handover":     func(r *Record) { delayWithin(r, Event{Kind: "bad"}, 0.3) },
		"long-pause":        func(r *Record) { delay(r, *steadyState(r, anyState), 2.1) },
		"slow-logins":       func(r *Record) { each(r, "login", func(e *Event) { e.Began -= 2.5 }) },
		"refused-with-room": func(r *Record) { addFor(r, "full") },
		"every-second-reply": func(r *Record) {
			dropFaults(r)
			r.Events = slices.DeleteFunc(r.Events, func(e Event) bool { return e.Text == "socket" && e.Began == 0 && e.Tick%2 == 1 })
		},
		"collapse": func(r *Record) {
			at := steadyState(r, anyState).At
			each(r, "state", func(e *Event) { e.At += 5 * float64(number(e.At > at)) })
			r.Events = append(r.Events, Event{Kind: "scarce", Began: at, At: at + 2, Number: 50})
		},
		"filler-in-slowed-time": func(r *Record) {
			rewrite(r, func(runs []Run, step uint32) []Run {
				return append(runs, Run{step, 0, 0}, Run{step + 1, lastSender(runs), uint64(step) + 2})
			})
			r.Events = append(r.Events, Event{Kind: "deep", At: 1e18})
		},
	})
}
