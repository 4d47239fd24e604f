//go:build !race

package transport

func orderTransfers() {}
