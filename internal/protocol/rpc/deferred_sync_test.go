package rpc

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestDeferredWriteIsDurableAfterTheEarliestSync(t *testing.T) {
	for expectedDelay, writeNext := range map[time.Duration]func(*Endpoint){
		0:               func(e *Endpoint) { e.Disk.Write(nil, func() {}) },
		time.Second:     func(e *Endpoint) { e.WriteWithDeferredSync(nil, time.Second, func() {}) },
		2 * time.Second: func(e *Endpoint) { e.WriteWithDeferredSync(nil, 3*time.Second, func() {}) },
	} {
		world := simenv.NewWorld(1, nil)
		machine, delay, isDurable := world.AddMachine(1), time.Hour, false
		err := machine.Start(func(environment env.Env) (simenv.Handler, error) {
			endpoint := NewEndpoint(environment, 0)
			endpoint.WriteWithDeferredSync([]env.Mutation{{Key: []byte("key"), Value: []byte("value")}}, 2*time.Second, func() {
				image := machine.Disk.SaveImage()
				_, isDurable = image.Get("key")
				delay = world.Now().Round(100 * time.Millisecond)
			})
			writeNext(endpoint)
			return endpoint.HandleMessage, nil
		})
		world.RunFor(time.Minute)
		if err != nil || !isDurable || delay != expectedDelay || machine.Disk.SyncCount != 1 {
			t.Errorf("err = %v, isDurable = %t after %v and %d syncs; expected one sync after %v", err, isDurable, delay, machine.Disk.SyncCount, expectedDelay)
		}
	}
}
