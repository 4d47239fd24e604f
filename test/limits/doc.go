// Package limits takes transactions and the client ports to the limits of docs/reference/limits.md, on real processes, with and without a failover.
//
// By default it divides the large counts by 20 and checks only the results. With -full it uses the limits themselves
// and also counts elections, which needs about 10 idle processors and 12 GiB.
package limits
