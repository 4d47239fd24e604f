package config

import "testing"

func TestMistypedAndZonedAddressesAreNoHosts(t *testing.T) {
	for text, expected := range map[string]bool{
		"10.0.3.30": true, "::1": true, "db-1.example.com": true, "example.com.": true, "3f2a9c": true, "node_1": true,
		"10.0.3.300": false, "10.0.3": false, "010.0.0.1": false, "::1%lo": false, "a..b": false, "a:7400": false, "": false,
	} {
		if isHost(text) != expected {
			t.Errorf("isHost(%q) = %t, expected %t", text, !expected, expected)
		}
	}
}
