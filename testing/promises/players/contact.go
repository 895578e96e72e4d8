package main

// The promise C1, of contact. Its line is `contact`, since C1 of LIST.md is older and about the protocol's pages.
// With CONTACT, a state lists the bodies that its last step saw, and chains a hash through those of all steps.

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const contactSlots, contactTrail, trailEvery = 2, 8, 16

const offerLasts = 150 // Ticks.

// oldestOffer: an offer forces the one that is 40 ticks older. A gap between offers lies at each end, which is longer on crowded cores.
func oldestOffer() uint64 { return 40 + 2*map[bool]uint64{true: 10, false: 30}[isStrict] }

// Body is a saved state of a player. Mark is the top of its chain, and Time the low half of its world time.
type Body struct {
	Session                     uint64
	Time, Steps, Position, Mark uint32
}

type Contact struct {
	Seen         uint64
	Marks, Chain uint32
	Trail        [contactTrail]uint32 // The chain at every 16th step.
	Count, Slid  uint32
	Own          Body
	Others       [contactSlots]Body
}

func isSolid(steps uint32) bool { return steps%1024 < 896 }
func mayTouch(player, other uint64) bool {
	return !isHidden(player, other) && mix(player^mix(other))%4 != 0
}

func (w *World) contact() (it Contact) {
	for _, it = range w.Contact {
	}
	return
}

// offerName is honest for one client in three. Another names no offer, and the third any.
func (c *Client) offerName(tick uint64) byte {
	if c.number%3 != 0 {
		return byte(rand.N(256) * number(c.number%3 == 1))
	}
	time := c.confirmed.state.World.Now + tick - c.confirmed.tick
	for i := len(c.offers) - 1; i >= 0; i-- {
		if date := c.offers[i]; date <= time && time <= date+offerLasts {
			return byte(date%255 + 1)
		}
	}
	return 0
}

// savedBodies gives each body of a player's history, with its world time where a state has shown that, and otherwise 0.
func (s *Story) savedBodies() map[Body]bool {
	times, bodies := map[uint64]uint32{}, map[Body]bool{}
	for _, e := range s.of["state"] {
		if e.World.Version != 0 {
			times[e.Tick] = uint32(e.World.Now)
		}
	}
	for _, at := range s.stretches {
		state := State{Session: s.id, Chain: s.id}
		visit := func(Run, uint64) {
			it := Body{Session: s.id, Time: times[at.origin+uint64(state.Steps)], Position: uint32(state.Chain)}
			if isSolid(state.Steps) { // A player who is not solid has only its own body, with no data.
				it.Steps, it.Mark = state.Steps, uint32(state.Chain>>48)
			}
			bodies[it] = true
		}
		visit(Run{}, 0)
		state.replay(at.runs, at.last.Steps, visit)
	}
	return bodies
}

// judgeContact goes by the `stories` whose histories have held, among `all`.
func judgeContact(stories, all map[uint64]*Story) {
	saved := map[uint64]map[Body]bool{}
	for id, s := range stories {
		saved[id] = s.savedBodies()
	}
	for _, s := range stories {
		s.judgeContactChain()
		s.judgeOffers()
		loggedIn := map[uint32]float64{}
		for _, e := range s.of["state"] {
			it := e.World.contact()
			if e.Began > 0 {
				loggedIn[e.Client] = e.At
			}
			if e.At > global["end"][0].At || e.World.Version == 0 {
				continue
			}
			for i, body := range append([]Body{it.Own}, it.Others[:min(it.Count, contactSlots)]...) {
				if other := stories[body.Session]; other != nil && (i > 0 || body != Body{}) {
					undated := body
					undated.Time = 0
					time := e.World.Now + uint64(int32(body.Time-uint32(e.World.Now)))
					s.hold("contact", saved[other.id][body] || saved[other.id][undated] || other.mayBeUnseen(time), e, "its step saw %v, which is no saved state", body)
					s.hold("contact", (i == 0) == (other == s) && (i == 0 || mayTouch(s.id, other.id) && (body.Steps != 0 || body.Mark == uint32(other.id>>48))), e, "the game does not let it touch %v", body)
				} else if i > 0 {
					s.hold("contact", hasLoad || all[body.Session] != nil, e, "its step saw %v, who never played", body)
				}
			}
			if e.Client != 0 && e.At > loggedIn[e.Client]+2 && e.Steps%1024 > offerLasts && isSolid(e.Steps) && isCalmForViews(e.At-2, e.At) {
				s.hold("contact", it.Count == contactSlots && e.World.Now <= it.Seen+oldestOffer(), e, "its step saw %d bodies, of an offer that was %d ticks old", it.Count, e.World.Now-it.Seen)
			}
		}
	}
}

// judgeOffers holds what the states tell of their offers against the protocol's rule for a step.
func (s *Story) judgeOffers() {
	states := slices.DeleteFunc(slices.Clone(s.of["state"]), func(e *Event) bool { return e.World.Version == 0 })
	slices.SortStableFunc(states, func(a, b *Event) int { return cmp.Compare(a.Tick, b.Tick) })
	for i, e := range states {
		it, time := e.World.contact(), e.World.Now
		s.hold("offers", it.Seen <= time, e, "it has seen an offer that is due in %d ticks", it.Seen-time)
		s.hold("offers", it.Count == 0 || time <= it.Seen+offerLasts, e, "it saw bodies of an offer that is %d ticks old", time-it.Seen)
		s.hold("offers", it.Count < 2 || it.Others[0].Session != it.Others[1].Session, e, "it saw player %d twice", it.Others[0].Session)
		if i == 0 || s.stretchOf(states[i-1]) != s.stretchOf(e) {
			continue
		}
		was, steps := states[i-1].World.contact(), e.Steps-states[i-1].Steps
		s.hold("offers", it.Marks-was.Marks <= steps, e, "it has had %d marks in %d steps", it.Marks-was.Marks, steps)
		if time < states[i-1].World.Now+uint64(steps) { // Its time was put back.
			continue
		}
		s.hold("offers", it.Seen >= was.Seen, e, "it went back to an offer that is %d ticks older", was.Seen-it.Seen)
		if it.Own != (Body{}) && was.Own != (Body{}) {
			s.hold("offers", it.Seen != was.Seen || it.Own == was.Own, e, "one offer has given it the bodies %v and %v", was.Own, it.Own)
		}
	}
}

func (it *Contact) chained(chain uint32) uint32 {
	hash := uint64(chain) + uint64(it.Count) + uint64(it.Slid)<<32
	for _, body := range it.Others {
		hash = mix(hash + body.Session + uint64(body.Time)<<32 + uint64(body.Position))
	}
	return uint32(hash)
}

// judgeContactChain: whichever server makes a state, the earlier steps saw the same bodies.
func (s *Story) judgeContactChain() {
	type Place struct {
		life  *Stretch
		steps uint32
	}
	chains := map[Place]uint32{}
	agrees := func(e *Event, steps, chain uint32) {
		place := Place{s.stretchOf(e).life, steps}
		known, isKnown := chains[place]
		chains[place] = chain
		s.hold("contact", !isKnown || known == chain, e, "another state had other bodies up to step %d", steps)
	}
	for _, e := range s.of["state"] {
		it := e.World.contact()
		agrees(e, e.Steps, it.Chain)
		for n := e.Steps / trailEvery; n > 0 && n+contactTrail > e.Steps/trailEvery; n-- {
			agrees(e, n*trailEvery, it.Trail[n%contactTrail])
		}
	}
	for _, e := range s.of["state"] {
		if before, isKnown := chains[Place{s.stretchOf(e).life, e.Steps - 1}]; isKnown {
			it := e.World.contact()
			s.hold("contact", it.chained(before) == it.Chain, e, "its bodies do not follow from those of the step before")
		}
	}
}

// forgeContact alters every sight of one state, so that S4 still holds.
func forgeContact(change func(*World, *Contact)) func(*Record) {
	return func(r *Record) {
		dropFaults(r)
		wrong := *steadyState(r, func(e *Event) bool {
			return e.World.contact().Count == contactSlots && e.Steps%1024 > offerLasts && isSolid(e.Steps)
		})
		each(r, "hiccup", func(e *Event) { e.At = e.Began })
		each(r, "state", func(e *Event) {
			for i := range e.World.Contact {
				if e.Session == wrong.Session && e.Tick == wrong.Tick {
					change(e.World, &e.World.Contact[i])
				}
			}
		})
	}
}

func init() {
	forgeries["invented-body"] = forgeContact(func(_ *World, it *Contact) { it.Own.Position++ })
	forgeries["own-body-as-other"] = forgeContact(func(_ *World, it *Contact) { it.Own = it.Others[0] })
	forgeries["old-offer"] = forgeContact(func(w *World, it *Contact) { it.Seen = w.Now - 120 })
	forgeries["offer-not-due"] = forgeContact(func(w *World, it *Contact) { it.Seen = w.Now + 1 })
	forgeries["offer-goes-back"] = forgeContact(func(_ *World, it *Contact) { it.Seen -= 60 })
	forgeries["uncounted-marks"] = forgeContact(func(_ *World, it *Contact) { it.Marks += 1000 })
	forgeries["other-bodies-replayed"] = forgeContact(func(_ *World, it *Contact) { it.Trail[0]++ })
}
