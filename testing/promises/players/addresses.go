package main

// "Asking for an address", in docs/protocol/protocol.md.

import "slices"

const noAddress = 1<<64 - 1

type Addresses struct {
	login     uint64
	tags      []uint32 // Abridged: the login's, and then that of each challenge.
	match     int
	matchedAt float64
}

// abridged is what a challenge shows of a tag.
func abridged(tag uint64) uint32 { return uint32(tag>>31&0xfff<<12 | tag&0xfff) }

func (c *Client) wantedTag(asks bool) uint64 {
	if asks {
		return c.login
	}
	return noAddress
}

// prefers notes a challenge's tag, and tells whether no challenge has lately matched the login's better.
func (c *Client) prefers(tag uint32, at float64) bool {
	c.tags = append(c.tags, tag)
	match := 0
	if tag == c.tags[0] {
		match = 2
	} else if tag>>12 == c.tags[0]>>12 {
		match = 1
	} else {
		broken("C1", "session %d: tags %06x and %06x name one host", c.id, c.tags[0], tag)
	}
	if match < c.match && at-c.matchedAt < 0.4 && c.heard < c.matchedAt {
		return false
	}
	c.match, c.matchedAt = match, at
	return true
}

// noteMove reads a Notice of type 5. It has arrived, so it must name one of this client's addresses.
func (c *Client) noteMove(r *reader) {
	if tag := abridged(le.Uint64(r.take(16))); !slices.Contains(c.tags, tag) || len(r.b) > 0 {
		broken("C1", "session %d: its replies moved to %06x, which it does not know", c.id, tag)
	}
	note(Event{Kind: "held", Text: "C1"})
}
