//go:build !linux

package listener

import (
	"net"
	"syscall"
	"time"
)

// wrapSocket returns socket, because only Linux has a cheaper equivalent.
func wrapSocket(socket net.Conn) net.Conn { return socket }

func configureListenSocket(_, _ string, _ syscall.RawConn) error { return nil }

// getInputAge returns zero, because only Linux reports when data arrived.
func getInputAge(net.Conn) time.Duration { return 0 }

func isReset(net.Conn) bool { return false }

func refuseQueuedConnection(syscall.RawConn, []byte) bool { return false }
