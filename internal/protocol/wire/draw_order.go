package wire

//msgp:vartuple DrawOrder
//msgp:ignore RelocationGoal

// CutoffMargin is the time from a request to its cutoff. It covers the skew between the nodes, and the time in
// which gossip spreads a change of the catalog, such as the revocation of a token.
const CutoffMargin = MaxClockSkew

// DrawOrder orders the draw of a group, and the objects of its shard, against the requests in Settings without a clock.
// An object whose Reference has the epoch of a group, or a later one, was placed after that group was drawn.
type DrawOrder struct {
	// RotationVersion is the newest Settings.RotationVersion that is known to precede the draw.
	RotationVersion Version
	// RelayoutEpoch and PrefixEpoch are the first epochs that were drawn after the last relayout, and after the
	// last relocation of a prefix, up to RotationVersion.
	RelayoutEpoch Epoch
	PrefixEpoch   Epoch
	// Format was active before the draw, so every node that answered the probe runs it. The group uses it for its whole life.
	Format Format
}

// AddRequests returns the order of a successor in epoch, which is drawn after the requests of settings.
func (order DrawOrder) AddRequests(settings Settings, epoch Epoch) DrawOrder {
	if order.RotationVersion < settings.RelayoutVersion {
		order.RelayoutEpoch = epoch
	}
	if order.RotationVersion < settings.PrefixVersion {
		order.PrefixEpoch = epoch
	}
	order.RotationVersion = max(order.RotationVersion, settings.RotationVersion)
	return order
}

// RelocationGoal selects the objects of one shard that must move ahead of the periodic scan. It has no encoding.
type RelocationGoal struct {
	AllKeys PlacementLimit
	// PrefixKeys applies only to the keys that start with Prefix.
	PrefixKeys PlacementLimit
	Prefix     string
}

// GetRelocationGoal returns what settings ask of the group's shard.
//
// Once the group was drawn after a request, epochs alone select the objects. Until then, its own epoch has objects
// from both sides of the request, and only their times separate them. So data moves even while no group can rotate,
// and the next rotation selects whatever a wrong clock has exempted.
func (d *Descriptor) GetRelocationGoal(settings Settings) RelocationGoal {
	getLimit := func(requestVersion Version, firstLaterEpoch Epoch, cutoff Timestamp) PlacementLimit {
		if d.Order.RotationVersion >= requestVersion {
			return PlacementLimit{Epoch: firstLaterEpoch}
		}
		return PlacementLimit{Epoch: d.Group.Epoch, Time: cutoff}
	}
	goal := RelocationGoal{AllKeys: getLimit(settings.RelayoutVersion, d.Order.RelayoutEpoch, settings.RelayoutCutoff), Prefix: settings.RelocatePrefix}
	if version := settings.RelocationVersion; version != 0 && version == settings.PrefixVersion {
		goal.PrefixKeys = getLimit(version, d.Order.PrefixEpoch, settings.RelocateBefore)
	} else if version == 0 || version != settings.RelayoutVersion {
		// A request from before format version 7 may have only a time.
		goal.PrefixKeys.Time = settings.RelocateBefore
	}
	return goal
}

// RequestRotation returns settings under which every group that was drawn until now moves. version is that of their commit.
func (s *Settings) RequestRotation(now Timestamp, version Version) Settings {
	changed := *s
	changed.RotateBefore, changed.RotationVersion = now.Add(CutoffMargin), version
	return changed
}

// RequestRelocation is RequestRotation for the groups and for the objects of prefix. The rotation separates the earlier
// objects from the later ones by their epochs. The empty prefix requests a relayout, whose cutoff "exposure" can certify.
func (s *Settings) RequestRelocation(prefix string, now Timestamp, version Version) Settings {
	changed := s.RequestRotation(now, version)
	changed.RelocateBefore, changed.RelocatePrefix, changed.RelocationVersion = changed.RotateBefore, prefix, version
	if prefix != "" {
		changed.PrefixVersion = version
		return changed
	}
	copy(changed.EarlierCutoffs[1:], s.EarlierCutoffs[:])
	changed.EarlierCutoffs[0] = s.RelayoutCutoff
	changed.RelayoutCutoff, changed.RelayoutVersion, changed.RelayoutJob = changed.RelocateBefore, version, ""
	return changed
}
