package main

// The promises that are about shares of inputs: T1, T2, T4, T7 and T8. A schedule adds these kinds to the record:
//
//	punctual  from Began to At, each server must answer 99% on time, by the promise Text. The players of Host are left out
//	bad       from Began to At, a machine is bad, and nobody may pause for over 250 ms
//	scarce    from Began to At, the servers have Number percent of what they need
//	deep      from Began to At, they have under 75%, and may slow time. No honest player may get a filler

import (
	"fmt"
	"maps"
	"slices"
	"sort"
)

// Answer is the fate of one input of a steady player.
type Answer struct {
	due, at          float64
	server           uint32
	story            *Story
	isDropped        bool
	endsPacket, owns bool // Whether it was the last of its datagram, and a state came for its very tick.
}

var answered []Answer

func fillersOf(e *Event) uint32 { return e.Steps - e.Inputs }

// freshStates gives the states that took one client further, in the order of their arrival.
func (s *Story) freshStates(client uint32) (fresh []*Event) {
	for _, e := range s.of["state"] {
		if e.Client == client && (len(fresh) == 0 || e.Tick > fresh[len(fresh)-1].Tick) {
			fresh = append(fresh, e)
		}
	}
	return
}

func (s *Story) noteAnswers() {
	for client, sent := range s.sent {
		if s.role != "steady" {
			return
		}
		fresh := s.freshStates(client)
		for _, e := range sent {
			for tick := e.Number; tick <= e.Tick && e.At < global["end"][0].At; tick++ {
				if i := sort.Search(len(fresh), func(i int) bool { return fresh[i].Tick >= tick }); 0 < i && i < len(fresh) {
					answered = append(answered, Answer{e.Began, fresh[i].At, fresh[i].Host >> 16, s,
						fillersOf(fresh[i]) != fillersOf(fresh[i-1]), tick == e.Tick, fresh[i].Tick == tick})
				}
			}
		}
	}
}

func (s *Story) ownerAt(at float64) uint32 {
	for _, e := range slices.Backward(s.of["state"]) {
		if e.Text == "socket" && e.At < at {
			return e.Host >> 16
		}
	}
	return 0
}

// judgePunctuality holds the inputs that fit to 99%, overall and at each server. Server 0 stands for all.
func judgePunctuality(promise string, e *Event, fits func(*Answer) bool) {
	waits := map[uint32][]float64{}
	for _, it := range answered {
		if fits(&it) {
			wait := it.at - it.due
			if !isStrict {
				wait = elapsed(it.due, it.at)
			}
			if it.isDropped {
				wait = 1e9
			}
			waits[0], waits[it.server] = append(waits[0], wait), append(waits[it.server], wait)
		}
	}
	for _, server := range slices.Sorted(maps.Keys(waits)) {
		all := slices.Sorted(slices.Values(waits[server]))
		onTime := sort.Search(len(all), func(i int) bool { return all[i] > onTimeAgain() })
		if server == 0 {
			fmt.Printf("%s from %.1f s: %.2f%% of %d inputs on time, p99.9 %.3f s, at most %.3f s\n", promise, e.Began-epoch0, 100*float64(onTime)/float64(len(all)), len(all), all[len(all)*999/1000], all[len(all)-1])
		}
		everybody.hold(promise, onTime*100 >= len(all)*99 || len(all) < 100, e, "server %d answered %d of %d inputs within %.2f s", server, onTime, len(all), onTimeAgain())
	}
}

var everybody = &Story{role: "all"}

func isHealthy(it *Answer) bool { return !during(it.due, it.at, "single", "beyond") }

func judgeAnswers() {
	for _, e := range global["punctual"] {
		owners, before := map[*Story]uint32{}, checked[e.Text]
		judgePunctuality(e.Text, e, func(it *Answer) bool {
			if _, isKnown := owners[it.story]; !isKnown {
				owners[it.story] = it.story.ownerAt(e.Began)
			}
			return e.Began < it.due && it.due < e.At && (e.Host == 0 || owners[it.story] != e.Host && it.server != e.Host)
		})
		everybody.hold(e.Text, checked[e.Text] > before, e, "no input was answered")
	}
	if !isStrict {
		return
	}
	start := &Event{Began: epoch0, At: epoch0}
	judgePunctuality("T1", start, isHealthy)
	packets, own, dropped := 0, 0, 0
	for _, it := range answered {
		if isHealthy(&it) {
			packets, own, dropped = packets+number(it.endsPacket), own+number(it.endsPacket && it.owns), dropped+number(it.isDropped)
		}
	}
	everybody.hold("T2", dropped == 0 && own*100 >= packets*95, start, "%d inputs were dropped, and %d of %d packets had a state of their own", dropped, own, packets)
}

func number(holds bool) int { return map[bool]int{true: 1}[holds] }

// judgePauses: nobody pauses for over 250 ms while shards leave a bad machine, and time that is slowed brings no filler.
func (s *Story) judgePauses(before, e *Event) {
	for _, bad := range global["bad"] {
		if pause := elapsed(before.At, e.At); isStrict && bad.Began < e.At && before.At < bad.At {
			s.hold("T7", pause <= 0.25, e, "a pause of %.3f s, after a state from server %d", pause, before.Host>>16)
		}
	}
	for _, deep := range global["deep"] {
		if deep.Began < e.At && before.At < deep.At {
			s.hold("T8", fillersOf(e) == fillersOf(before), e, "fillers took %d of its ticks", fillersOf(e)-fillersOf(before))
		}
	}
}

// inputsBy gives how many of its inputs a client had seen applied.
func (s *Story) inputsBy(at float64) (inputs uint32) {
	for _, e := range s.of["state"] {
		if e.Client != 0 && e.At <= at {
			inputs = max(inputs, e.Inputs)
		}
	}
	return
}

// judgeScarcity: the cluster applies four fifths of what it could carry, and tells a player whose time it slows.
func judgeScarcity(stories map[uint64]*Story) {
	for _, e := range global["scarce"] {
		applied, due := 0.0, 0.0
		for _, s := range stories {
			if s.isSteady() {
				own, ticks := float64(s.inputsBy(e.At)-s.inputsBy(e.Began)), (e.At-e.Began)*100
				applied, due = applied+own, due+ticks
				isTold := slices.ContainsFunc(s.of["slowed"], func(it *Event) bool { return e.Began-10 < it.At && it.At < e.At })
				s.hold("T8", own >= ticks*0.99-250 || isTold, e, "%.0f of %.0f inputs were applied, and it was not told that its time is slow", own, ticks)
			}
		}
		fmt.Printf("T8 from %.1f s: with %d%% of the need, %.1f%% of inputs were applied\n", e.Began-epoch0, e.Number, 100*applied/due)
		everybody.hold("T8", applied/due >= 0.8*float64(e.Number)/100, e, "with %d%% of the need, %.1f%% of inputs were applied", e.Number, 100*applied/due)
	}
}
