package config

import (
	"fmt"
	"net/netip"
	"regexp"
)

// hostNamePattern requires a letter in the last label, so that a mistyped IP address is no host name.
var hostNamePattern = regexp.MustCompile(`^([\pL\pN][\pL\pN_-]*\.)*(\pN[\pN_-]*)?\pL[\pL\pN_-]*\.?$`)

// isHost refuses an IPv6 zone, which has a meaning on one machine only.
func isHost(text string) bool {
	address, err := netip.ParseAddr(text)
	return err == nil && address.Zone() == "" || hostNamePattern.MatchString(text)
}

// checkHosts returns an error unless both addresses of each member have a valid host.
func checkHosts(members []Member) error {
	for _, member := range members {
		for _, address := range []string{member.PeerAddress, member.ClientAddress} {
			if host, _ := parseHost(address); !isHost(host) {
				return fmt.Errorf("address %q of node %q has neither a host name nor an IP address without a zone", address, member.Name)
			}
		}
	}
	return nil
}
