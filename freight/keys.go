package freight

import (
	"strconv"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// The prefixes of record names. They are part of the record format.
const (
	voyagePrefix     = "v/" // counter
	accountPrefix    = "a/" // counter
	berthPrefix      = "b/" // the record version and, once archiving has closed windows, the first open one
	windowPrefix     = "w/" // the holder's booking ID; absent if the window is free
	fallbackPrefix   = "f/" // one byte: the index of the choice that was taken; absent for index 0
	bookingPrefix    = "k/" // global: see appendBookingRecord and encodeRejection
	adjustmentPrefix = "j/" // global: the record version, the SHA-256 digest of the changes, and the reason of a rejection
	amendmentPrefix  = "m/" // global: as for an adjustment, with the digest of the booking's ID and new content
	// holdAttemptPrefix is followed by a hexadecimal HoldAttempt.RunID. The record is a global counter.
	holdAttemptPrefix = "freight.hold/"
)

var kindPrefixes = [...]string{KindVoyage: voyagePrefix, KindBerth: berthPrefix, KindAccount: accountPrefix}

// GetVoyageKey returns the key of the counter of a voyage's free slots.
func GetVoyageKey(site, voyage string) fencetx.Key {
	return fencetx.Key{Site: site, Name: voyagePrefix + voyage}
}

// GetAccountKey returns the key of the counter of an account's balance.
func GetAccountKey(site, account string) fencetx.Key {
	return fencetx.Key{Site: site, Name: accountPrefix + account}
}

// GetBerthKey returns the key of the record whose presence says that a berth exists.
func GetBerthKey(site, berth string) fencetx.Key {
	return fencetx.Key{Site: site, Name: berthPrefix + berth}
}

// GetWindowKey returns the key of the record that has the ID of the booking that holds window.
func GetWindowKey(window BerthWindow) fencetx.Key {
	return new(keyBuilder).buildWindowKey(window)
}

// GetBookingKey returns the key of a booking's global record.
func GetBookingKey(bookingID string) fencetx.Key {
	return fencetx.Key{Name: bookingPrefix + bookingID}
}

// getFallbackKey returns the key of the record that says which choice a berth request took. It is at
// the first choice's site, where the fallback starts, so writing it costs no wide-area round trip.
func getFallbackKey(bookingID string, requestIndex int, choices []BerthWindow) fencetx.Key {
	return new(keyBuilder).buildNumberedKey(choices[0].Site, fallbackPrefix, bookingID, int64(requestIndex))
}

// typicalNameBytes sizes a keyBuilder. Longer names cost another allocation.
const typicalNameBytes = 12

// keyBuilder builds many record names in one allocation.
type keyBuilder struct {
	names strings.Builder
}

func (b *keyBuilder) buildKey(site, prefix, id string) fencetx.Key {
	start := b.names.Len()
	b.names.WriteString(prefix)
	b.names.WriteString(id)
	return fencetx.Key{Site: site, Name: b.names.String()[start:]}
}

func (b *keyBuilder) buildWindowKey(window BerthWindow) fencetx.Key {
	return b.buildNumberedKey(window.Site, windowPrefix, window.Berth, window.Window)
}

// buildNumberedKey is injective although id may contain the separator, because number cannot.
func (b *keyBuilder) buildNumberedKey(site, prefix, id string, number int64) fencetx.Key {
	suffix := strconv.AppendInt(append(make([]byte, 0, 24), '/'), number, 10)
	b.names.Grow(len(prefix) + len(id) + len(suffix))
	start := b.names.Len()
	b.buildKey(site, prefix, id)
	b.names.Write(suffix)
	return fencetx.Key{Site: site, Name: b.names.String()[start:]}
}

// splitName returns the kind and the ID in the name of a voyage, berth or account.
func splitName(name string) (Kind, string) {
	for kind := KindVoyage; kind <= KindAccount; kind++ {
		if id, isFound := strings.CutPrefix(name, kindPrefixes[kind]); isFound {
			return kind, id
		}
	}
	return 0, name
}
