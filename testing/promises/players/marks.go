package main

// What replies say of fillers, and the order of clients, against the history that the states themselves tell.

import "slices"

// judgeMarks: each marked tick was a filler, and a client is told of every filler between two of its states.
func (s *Story) judgeMarks() {
	told := map[uint32][]*Event{}
	for _, e := range s.of["fillers"] {
		told[e.Client] = append(told[e.Client], e)
		for _, at := range s.stretches {
			for tick := max(e.Number, at.first.Tick+1); tick <= min(e.Tick, at.last.Tick); tick++ {
				if !s.hold("C2", at.fillers[tick], e, "tick %d is marked as a filler, and applied an input", tick) {
					break
				}
			}
		}
	}
	newest := map[uint32]*Event{}
	for _, e := range s.of["state"] {
		before := newest[e.Client]
		if e.Text != "socket" && e.Text != "carried" || before != nil && e.Tick <= before.Tick {
			continue
		}
		if newest[e.Client] = e; before == nil || fillersOf(e) == fillersOf(before) || s.stretchOf(before) != s.stretchOf(e) {
			continue
		}
		for tick, at := before.Tick+1, s.stretchOf(e); tick <= e.Tick; tick++ {
			covers := func(it *Event) bool { return it.Number <= tick && tick <= it.Tick && it.At <= e.At }
			if at.fillers[tick] && !s.hold("C2", slices.ContainsFunc(told[e.Client], covers), e, "no mark has told of the filler at tick %d", tick) {
				break
			}
		}
	}
}

// judgeSuccession: a login ends the one before, so no client's inputs come back after another's.
func (s *Story) judgeSuccession() {
	for _, at := range s.stretches {
		ended, last := map[uint32]bool{}, uint32(0)
		for _, run := range at.runs {
			if client := run.Who >> 8; run.Who != 0 && run.Who != isCommand && client != last {
				s.hold("A5", !ended[client], at.last, "client %d's inputs come back at step %d, after client %d's", client, run.Step, last)
				ended[last], last = true, client
			}
		}
	}
}
