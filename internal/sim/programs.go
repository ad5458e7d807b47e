package sim

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// PreviousFormat is the newest format of the previous program.
const PreviousFormat = wire.FormatVersion - 1

// FormatDiskKey holds the active format of a node, once it has learned of a finalization.
const FormatDiskKey = "format"

// SetProgram makes the next process of each given node run the program whose newest format is format.
func (c *Cluster) SetProgram(format wire.Format, ids ...wire.NodeID) {
	c.Logger.Info("set program", "format", format, "nodes", ids)
	for _, id := range ids {
		c.nodes[id].programFormat = format
	}
}

func (c *Cluster) getProgram(id wire.NodeID) wire.Format {
	return cmp.Or(c.nodes[id].programFormat, wire.FormatVersion)
}

// StartFinalization activates format through node via, without the checks of admin.Service.
func (c *Cluster) StartFinalization(via wire.NodeID, format wire.Format, done func(wire.Version, error)) {
	c.Logger.Info("finalization starts", "via", via, "format", format)
	StartCall(c, via, func(operations api.Operations, done func(wire.Version, error)) {
		operations.GetCatalog(true, func(catalog api.Catalog, err error) {
			if err != nil {
				done(0, err)
				return
			}
			catalog.Settings.Format = format
			operations.UpdateCatalog(api.CatalogUpdate{ExpectedVersion: catalog.Version, Settings: &catalog.Settings}, done)
		})
	}, done)
}

// formatCheckingDisk fails the cluster if a process writes something of a format that its disk does not record yet.
// The previous program would open that disk.
type formatCheckingDisk struct {
	env.Disk
	cluster *Cluster
	node    wire.NodeID
	format  wire.Format
}

func (c *Cluster) checkDiskFormats(id wire.NodeID, disk env.Disk) env.Disk {
	checking := &formatCheckingDisk{disk, c, id, c.Genesis.Settings.Format.Resolve()}
	stored, _ := c.SaveDiskImage(id).Get(FormatDiskKey)
	checking.observeFormatRecord(stored)
	return checking
}

func (d *formatCheckingDisk) observeFormatRecord(record []byte) {
	if notice := new(wire.FormatNotice); wire.DecodeDiskRecord(record, notice) == nil {
		d.format = notice.Formats.Active
	}
}

func (d *formatCheckingDisk) Write(mutations []env.Mutation, onDurable func()) {
	for _, mutation := range mutations {
		if string(mutation.Key) == FormatDiskKey {
			d.observeFormatRecord(mutation.Value)
		}
		if format := getStoredFormat(mutation); format > d.format {
			d.cluster.Fail(fmt.Errorf("node %d wrote %q in format %d, but its disk has format %d", d.node, mutation.Key, format, d.format))
		}
	}
	d.Disk.Write(mutations, onDurable)
}

// getStoredFormat returns the format of a disk record, of its command or of a page. It returns zero for a client's value.
func getStoredFormat(mutation env.Mutation) wire.Format {
	var entry wire.Entry
	switch value := mutation.Value; {
	case len(value) == 0:
		return 0
	case bytes.HasPrefix(mutation.Key, []byte(ObjectKeyPrefix)):
		if records, err := page.Data(value).DecodeRecords(); err != nil || len(records) == 0 {
			return 0
		}
		return wire.Format(value[0])
	case wire.DecodeDiskRecord(value, &entry) == nil && wire.GetCommandKind(entry.Command) != 0:
		return wire.Format(max(value[0], entry.Command[0]))
	default:
		return wire.Format(value[0])
	}
}
