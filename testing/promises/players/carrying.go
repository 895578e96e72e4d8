package main

// "By way of a follower", in docs/protocol/protocol.md. It is optional, so only the style `carried` takes part.
// Every State that the others get is the owner's own.

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
)

type Carrying struct {
	carrier, informant                   Addr            // The second sent the latest route.
	answers                              map[Addr]uint32 // The version in each endpoint's last Redirect.
	cookies                              map[Addr][]byte
	carriers, redirect                   []Addr // All that it has asked to carry, and the best Redirect's route.
	redirectVersion                      uint32
	redirected, adopted, switched, tried float64
	knownMoves                           int
}

// moves lists each server that was started again on another machine: the old machine, and the new.
var moves atomic.Pointer[[][2]byte]

func init() { moves.Store(&[][2]byte{}) }

func hostOf(endpoint Addr) byte { return endpoint.Addr().As4()[2] }

func (c *Client) noteCarrier(welcome packet) {
	if c.redirect != nil && welcome.peer != c.route[0] {
		c.carryBy(welcome.peer, welcome.at)
	}
}

// mayCarry tells whether this client has asked that worker to carry its packets. A worker stays the same when its server moves.
func (c *Client) mayCarry(sender Addr) bool {
	for _, move := range (*moves.Load())[c.knownMoves:] {
		c.knownMoves++
		for _, carrier := range c.carriers {
			if moved := carrier.Addr().As4(); moved[2] == move[0] {
				moved[2] = move[1]
				c.carriers = append(c.carriers, netip.AddrPortFrom(netip.AddrFrom4(moved), carrier.Port()))
			}
		}
	}
	return slices.Contains(c.carriers, sender)
}

// bind keeps the clients that take no part below the system's own range of ports, so that `cut_some` can spare them.
func (c *Client) bind() *net.UDPConn {
	for tries := 0; ; tries++ {
		at := &net.UDPAddr{Port: 10000 + rand.N(20000)}
		if c.style == "carried" {
			at = nil
		}
		socket, err := net.ListenUDP("udp4", at)
		if err == nil || tries > 100 {
			must(err)
			return socket
		}
	}
}

// path is where the inputs go.
func (c *Client) path() Addr {
	if c.carrier.IsValid() {
		return c.carrier
	}
	return c.route[0]
}

func (c *Client) carryBy(follower Addr, at float64) {
	c.carrier, c.switched, c.tried, c.carriers = follower, at, at, append(c.carriers, follower)
}

func (c *Client) takesChallenge(p packet) bool {
	switch {
	case p.peer == c.path():
	case p.peer == c.route[0]:
		c.carrier, c.switched = Addr{}, p.at
	case c.style == "carried" && (slices.Contains(c.route, p.peer) || p.peer == c.informant) && p.at-max(c.heard, c.switched) > 0.12:
		c.carryBy(p.peer, p.at)
	default:
		return false
	}
	return true
}

func (c *Client) tryOwner(t float64) {
	if c.carrier.IsValid() && t-c.tried > 0.25 {
		c.tried = t
		c.sendInput(3, 0, c.route[0], c.confirmed, nil)
	}
}

func (c *Client) noteRedirect(from Addr, version uint32, route []Addr) {
	if c.style != "carried" || len(route) == 0 {
		return
	}
	if c.answers[from] = version; version < c.redirectVersion && now()-c.adopted < 3 {
		return
	}
	c.adopted, c.informant = now(), from
	if c.redirect == nil || c.redirect[0] != route[0] {
		c.redirected = now()
	}
	c.redirectVersion, c.redirect = version, route
}

func (c *Client) asksToBeCarried() bool { return c.redirect != nil && now()-c.redirected > 0.25 }

func (c *Client) nextTarget() Addr {
	turns := endpoints()
	if c.asksToBeCarried() { // It begins with one that has answered, which may be the only one within reach.
		if len(c.carriers) == 0 && c.target != c.informant {
			return c.informant
		}
		turns = slices.Concat(c.redirect, slices.DeleteFunc(slices.Clone(turns), func(it Addr) bool { return slices.Contains(c.redirect, it) }))
	} else if c.style != "carried" || !c.target.IsValid() {
		return pick(turns)
	}
	return turns[(slices.Index(turns, c.target)+1)%len(turns)]
}
