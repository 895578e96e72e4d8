package main

// Eras. One that is no loss needs a cause, continues every state, and alarms nobody. One that is a loss is told to everybody in its shard.

import (
	"math"
	"slices"
)

// lossyEras has, for each shard, pairs of eras between which a Welcome has shown that there was a loss.
var lossyEras = map[int][][2]uint64{}

// causeSince tells whether an operator resumed, or several servers had ended, at some time between the two.
func causeSince(from, to float64) bool {
	return slices.ContainsFunc(global["era"], func(e *Event) bool { return e.Began < to && e.At > from })
}

// lossSince tells whether a loss can have taken effect between the two times. None can once all has been quiet again.
func lossSince(from, to float64) bool {
	return slices.ContainsFunc(global["loss"], func(loss *Event) bool {
		return loss.Began < to && !slices.ContainsFunc(global["quiet"], func(it *Event) bool { return loss.Began < it.At && it.At < from })
	})
}

// newestInput gives the sender and the tick of the last input in a state, if it lists one.
func newestInput(e *Event) (client uint32, tick uint64) {
	end := e.Steps
	for i := int(e.Runs) - 1; i >= max(0, int(e.Runs)-ringSize); i-- {
		run := rings[e.Ring][i%ringSize]
		if run.Who != 0 && run.Who != isCommand {
			return run.Who >> 8, run.Tick + uint64(end-run.Step) - 1
		}
		end = run.Step
	}
	return 0, 0
}

// playedAt says when the newest input was sent that a client saw in a state up to that tick, or 0.
func (s *Story) playedAt(tick uint64) float64 {
	for _, e := range slices.Backward(s.of["state"]) {
		if e.Client != 0 && e.Tick <= tick {
			if at := s.sentAt(newestInput(e)); at < e.At {
				return at
			}
			break
		}
	}
	return 0
}

func (s *Story) stretchOf(e *Event) *Stretch {
	return s.stretches[slices.IndexFunc(s.stretches, func(it *Stretch) bool { return it.last.Tick >= e.Tick })]
}

// extends tells whether `e`, a state of that stretch, has all the steps of `earlier`.
func (s *Story) extends(at *Stretch, e, earlier *Event) bool {
	probe := State{Session: s.id, Chain: s.id}
	probe.replay(at.runs, min(e.Steps, earlier.Steps), func(Run, uint64) {})
	return probe.sum() == earlier.Sum
}

// isTickOf tells whether that step of this life has that tick, by the count of the tick's own era. Of an era that nobody saw, it may.
func (s *Story) isTickOf(at *Stretch, step, tick uint64) bool {
	isSeen := false
	for _, it := range s.stretches {
		if it.life == at.life && era(it.first.Tick) == era(tick) {
			if isSeen = true; it.origin+step == tick {
				return true
			}
		}
	}
	return !isSeen && era(tick) < era(at.first.Tick) && (era(at.life.first.Tick) < era(tick) || tick&(1<<34-1) <= step)
}

// judgeCrossing holds the steps between the last sight of one era and the first of the next to the same rules as any others.
func (s *Story) judgeCrossing(before, next *Stretch) {
	checked["crossed"]++
	next.life = before.life
	state := before.state
	state.replay(next.runs, next.first.Steps, func(run Run, tick uint64) {
		if s.crossed = append(s.crossed, uint32(state.Chain)); run.Who != 0 {
			s.hold("S2", s.isTickOf(next, uint64(state.Steps), tick), next.first, "the input for tick %d was applied at step %d", tick, state.Steps)
			s.judgeOusted(run.Who>>8, tick, next.first)
		}
	})
}

// beforeWelcome finds the highest state that a client had got before a Welcome, and the last era in which one had played before that login.
func (s *Story) beforeWelcome(e *Event) (confirmed *Event, played uint64) {
	for _, it := range s.of["state"] {
		if it.At >= e.At {
			break
		} else if it.Client == 0 {
			continue
		}
		if confirmed == nil || it.Tick > confirmed.Tick {
			confirmed = it
		}
		if it.At < e.Began {
			_, tick := newestInput(it)
			played = max(played, tick)
		}
	}
	return
}

func (s *Story) noteLossyEras() {
	for _, e := range s.of["welcome"] {
		// Only the flag speaks for a whole shard, and the library does not show it. A deleted player seems new in any era.
		if e.Text != "" && s.shard >= 0 && e.Number != math.MaxUint64 && len(s.of["delete"]) == 0 {
			_, played := s.beforeWelcome(e)
			lossyEras[s.shard] = append(lossyEras[s.shard], [2]uint64{era(played), era(e.Tick)})
		}
	}
}

// judgeWelcomes: a player is told if its shard has had a loss since it played, or if it had confirmed more than its era continues from. No other is.
func (s *Story) judgeWelcomes() {
	for i, e := range s.of["welcome"] {
		if e.Text == "" && era(e.Tick) == 0 && e.ID == 0 {
			continue
		}
		confirmed, played := s.beforeWelcome(e)
		if e.Number != math.MaxUint64 {
			s.judgeLastLoss(e, played)
		}
		isFirstOfEra := confirmed == nil || era(confirmed.Tick) < era(e.Tick)
		if e.Text != "" {
			promise := map[bool]string{false: "L1", true: "L4"}[len(s.of["delete"]) > 0 && lossBefore(e.At)]
			s.hold(promise, era(e.Tick) > era(played) && lossSince(s.playedAt(played), e.At), e, "it was told of a loss that it knew of, or that never was")
			s.hold("L1", s.role != "newborn" || i > 0 || len(s.of["admitted"]) > 1, e, "its token said that it is younger than every loss")
			if isFirstOfEra {
				checked["told"]++
			}
		} else if isFirstOfEra && s.role != "newborn" {
			s.judgeUntold(e, confirmed)
		}
	}
}

// judgeLastLoss: the era that a Welcome names must alarm a client from before any loss of its shard, and no other.
func (s *Story) judgeLastLoss(e *Event, played uint64) {
	isEarly := slices.ContainsFunc(lossyEras[s.shard], func(it [2]uint64) bool { return it[1] <= era(e.Tick) && e.ID <= it[0] })
	isEarly = isEarly || e.Text != "" && len(s.of["delete"]) == 0 && e.ID <= era(played)
	s.hold("L1", !isEarly, e, "its shard's last loss is said to have begun era %d, and a flag has shown a later one", e.ID)
	isTrue := e.ID <= era(played) || e.ID <= era(e.Tick) && lossSince(s.playedAt(played), e.At)
	s.hold("L1", isTrue, e, "a loss is said to have begun era %d, and none can have", e.ID)
}

// judgeUntold holds a player's first Welcome of an era, which has no loss flag, against the highest state that it had confirmed, if any.
func (s *Story) judgeUntold(e, confirmed *Event) {
	from := uint64(0)
	if confirmed != nil {
		from = era(confirmed.Tick)
	}
	hadLoss := slices.ContainsFunc(lossyEras[s.shard], func(it [2]uint64) bool { return from <= it[0] && it[1] <= era(e.Tick) })
	if !s.hold("L1", !hadLoss, e, "others of its shard were told of a loss, and it was not") || confirmed == nil {
		return
	}
	s.hold("L1", causeSince(s.playedAt(confirmed.Tick), e.At), e, "its new era can only have been a loss, and it was not told")
	first := s.of["state"][slices.IndexFunc(s.of["state"], func(it *Event) bool { return it.Tick == e.Tick })]
	// A filler of the new era may have the same bytes as one that was lost.
	hadItsSteps := uint64(first.Steps) >= uint64(confirmed.Steps)+first.Tick&(1<<34-1)
	isWhole, isTold := hadItsSteps && s.extends(s.stretchOf(first), first, confirmed), confirmed.Tick > e.Number
	if slices.ContainsFunc(s.of["delete"], func(it *Event) bool { return it.Began < e.At && (it.At > confirmed.At-5 || lossBefore(e.At)) }) {
		checked["traceless"]++ // A deletion has ended that history.
	} else if checked["untold"]++; isWhole {
		s.hold("L1", !isTold || s.isFirstOfUndoneEra(confirmed, first), e, "it has lost nothing, but continues from tick %d, and had confirmed %d", e.Number, confirmed.Tick)
		s.hold("L1", e.Number == math.MaxUint64 || era(e.Number) < era(e.Tick), e, "it continues from tick %d, which is of no earlier era", e.Number)
	} else {
		s.hold("L1", isTold && lossBefore(e.At, "put-back"), e, "it lacks tick %d, which it had confirmed, and continues from %d with no loss flag", confirmed.Tick, e.Number)
	}
}

// isFirstOfUndoneEra tells whether `confirmed` began an era that was put back, and of which `next` lacks a saved state.
// Its bytes are those of the era before, so they alone do not show that loss.
func (s *Story) isFirstOfUndoneEra(confirmed, next *Event) bool {
	isPutBack := func(it *Event) bool { return it.Text == "put-back" && confirmed.At < it.Began && it.Began < next.At }
	isLost := func(it *Event) bool {
		return era(it.Tick) == era(confirmed.Tick) && !s.extends(s.stretchOf(next), next, it)
	}
	return confirmed.Tick&(1<<34-1) == 0 && slices.ContainsFunc(global["loss"], isPutBack) && slices.ContainsFunc(s.of["state"], isLost)
}

// isOfUnseenEra tells whether `/v1/near` gave a view's tick and position in an era of which the record has no state, and the player was there.
func (s *Story) isOfUnseenEra(e *Event) bool {
	return slices.Contains(s.crossed, uint32(e.Sum)) && slices.ContainsFunc(s.of["near"], func(near *Event) bool {
		return near.Text == "" && near.Tick&(1<<34-1) == e.Tick && near.Sum == e.Sum &&
			!slices.ContainsFunc(s.eras, func(it *Event) bool { return era(it.Tick) == era(near.Tick) })
	})
}

// judgePositions: a view's ticks lack their era, so one must fit some era in which the player was at about that time.
func (s *Story) judgePositions() {
	for _, e := range s.of["near"] {
		ticks := []uint64{e.Tick}
		if e.Text == "view" {
			if ticks = nil; lossBefore(e.At) {
				continue
			}
			for i, first := range s.eras {
				if (i == 0 || s.eras[i-1].At < e.At) && (i == len(s.eras)-1 || s.eras[i+1].At > e.At-5) {
					ticks = append(ticks, era(first.Tick)<<34|e.Tick)
				}
			}
		}
		right, wrong := 0, 0
		for _, tick := range ticks {
			for _, at := range s.stretches {
				if position, known := at.positions[tick]; known && uint64(position) == e.Sum {
					right++
				} else if known {
					wrong++
				}
			}
		}
		if right > 0 || wrong > 0 && wrong == len(ticks) {
			s.hold("V1", right > 0 || e.Text == "view" && s.isOfUnseenEra(e), e, "that was not its position")
		}
	}
}
