package failover

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout covers the system resolver's default wait for each of three name servers.
	lookupTimeout = 20 * time.Second
	// A result is refreshed in the background from refreshAge on, and is not used after maxResultAge.
	refreshAge, maxResultAge = 5 * time.Second, time.Minute
)

// Resolver makes a slow name server delay only the first connection to a host. A lookup outlives the attempt that started
// it, so that a later attempt gets its result. The zero value is ready for concurrent use.
type Resolver struct {
	// Lookup, unless nil, replaces the system resolver.
	Lookup func(ctx context.Context, host string) ([]netip.Addr, error)

	lookups singleflight.Group
	results sync.Map // From host to lookupResult.
}

type lookupResult struct {
	addresses  []netip.Addr
	resolvedAt time.Time
}

// ResolveHost returns the addresses of a name or of an IP literal. The caller must not modify them.
func (resolver *Resolver) ResolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	stored, _ := resolver.results.Load(host)
	cached, isCached := stored.(lookupResult)
	age := time.Since(cached.resolvedAt)
	if isCached && age < refreshAge {
		return cached.addresses, nil
	}
	results := resolver.lookups.DoChan(host, func() (any, error) { return resolver.runLookup(host) })
	if isCached && age < maxResultAge {
		return cached.addresses, nil
	}
	select {
	case result := <-results:
		addresses, _ := result.Val.([]netip.Addr)
		return addresses, result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("look up %s: %w", host, ctx.Err())
	}
}

func (resolver *Resolver) runLookup(host string) (addresses []netip.Addr, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	if resolver.Lookup != nil {
		addresses, err = resolver.Lookup(ctx, host)
	} else {
		addresses, err = net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}
	if err != nil {
		return nil, err
	}
	resolver.results.Store(host, lookupResult{addresses, time.Now()})
	return addresses, nil
}
