// Package integration tests the shiftkv program as real processes on loopback. It has no code outside its tests.
package integration
