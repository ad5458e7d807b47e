//go:build !linux

package httpapi

import "net"

// wrapSocket returns socket, because only Linux has a cheaper equivalent.
func wrapSocket(socket net.Conn) net.Conn { return socket }
