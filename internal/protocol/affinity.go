package protocol

import "strings"

// AffinitySeparator ends the affinity at the start of a Key.Name whose space has one.
const AffinitySeparator = "\x00"

// BelongsToSite reports whether the records of s belong to the site of their shard.
func (s Space) BelongsToSite() bool { return s == SpaceSite || s == SpaceSiteAffinity }

// HasAffinity reports whether the names of s start with an affinity.
func (s Space) HasAffinity() bool { return s == SpaceSiteAffinity || s == SpaceGlobalAffinity }

// IsApplication reports whether an application names the records of s.
func (s Space) IsApplication() bool { return s <= SpaceGlobal || s.HasAffinity() }

// NewApplicationKey returns the shard-local key of an application's record. site and affinity may be empty.
func NewApplicationKey(site, affinity, name string) Key {
	switch {
	case affinity == "" && site != "":
		return Key{Space: SpaceSite, Name: name}
	case affinity == "":
		return Key{Space: SpaceGlobal, Name: name}
	case site != "":
		return Key{Space: SpaceSiteAffinity, Name: affinity + AffinitySeparator + name}
	default:
		return Key{Space: SpaceGlobalAffinity, Name: affinity + AffinitySeparator + name}
	}
}

// SplitName is the inverse of NewApplicationKey.
func (k Key) SplitName() (affinity, name string) {
	if !k.Space.HasAffinity() {
		return "", k.Name
	}
	affinity, name, _ = strings.Cut(k.Name, AffinitySeparator)
	return affinity, name
}

// GetHashedName returns the string whose hash selects the record's shard.
func (k Key) GetHashedName() string {
	affinity, name := k.SplitName()
	if affinity == "" {
		return name
	}
	return affinity
}
