package sim_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

func TestDeferredValueIsFetchedWithinTheRemainingTime(t *testing.T) {
	f := startFixture(t, newConfig())
	write := f.save(f.NewPut(0, api.MaxAttachedValueSize+1))
	via := f.getNonMembers()[0]
	readKey := func(origin api.Origin) (api.ReadResult, error) {
		return runCall(f, via, func(operations api.Operations, done func(api.ReadResult, error)) {
			operations.Read(api.ReadRequest{Key: write.Request.Key, DeferLargeValue: true, Origin: origin}, done)
		})
	}
	deferred, err := readKey(api.Origin{})
	f.require(err == nil && deferred.Value == nil && deferred.Size == len(write.Request.Value), "got size %d and error %v", deferred.Size, err)
	fetched, err := runCall(f, via, func(_ api.Operations, done func(api.ReadResult, error)) { deferred.FetchValue(0, done) })
	f.require(err == nil && fetched.Version == deferred.Version && bytes.Equal(fetched.Value, write.Request.Value), "got %d bytes and error %v", len(fetched.Value), err)
	_, err = readKey(api.Origin{Age: api.ReadTimeout - 1})
	f.require(errors.Is(err, api.ErrUnavailable), "expected a timeout for a read with 1 ns left, got %v", err)
}
