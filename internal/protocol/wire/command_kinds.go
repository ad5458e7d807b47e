package wire

import (
	"reflect"
)

//msgp:ignore CommandKind CommandProperties Scope

// CommandKind identifies the type of a command's body, and its CommandProperties.
type CommandKind uint8

// The kinds are stored, so only append to this list. Zero is no kind.
const (
	KindNoOp CommandKind = iota + 1
	KindWrite
	KindCancel
	KindFlushSwap
	KindImportSwap
	KindRestoreSwap
	KindImport
	KindValueOffload
	KindCopyUpdate
	KindCatalogChange
	KindSeal
	KindCatalogFloor
	KindWriteIDFloor
	KindGenesisFloorCorrection
	KindDivergenceReport
	KindDivergenceAcknowledgement
	KindRestoreStart
	KindRestoreEnd
	KindFeedUpdate
	KindRetirement
	commandKindEnd
)

// Scope says which reads must wait for an undecided entry.
type Scope uint8

// The scopes. The zero value is the safe one.
const (
	ScopeAllKeys Scope = iota
	ScopeOneKey
	ScopeNoKey
)

// CommandProperties is what a group must know about a kind of command without applying it.
type CommandProperties struct {
	// body has the type of Command.Body. A Swap has one of three kinds, and any other type has one.
	body CommandBody
	// FirstFormat is the first format version that has the kind. An entry of an earlier format cannot have it.
	FirstFormat Format
	Scope       Scope
	// SkipsZoneConfirmation means that StatusApplied reports no saved data, so the result need not survive the loss of a zone.
	SkipsZoneConfirmation bool
	// IsFromClient marks a change of clients' data outside a restore. A shard that is closed by a divergence refuses it.
	IsFromClient bool
	// IsLeaderOnly means that only the leader itself proposes the command.
	IsLeaderOnly bool
	// MayLinger lets a busy leader delay the command for a larger batch.
	MayLinger bool
}

var commandKinds = [commandKindEnd]CommandProperties{
	KindNoOp:        {body: new(NoOp), FirstFormat: 7, Scope: ScopeNoKey},
	KindWrite:       {body: new(Write), FirstFormat: 7, Scope: ScopeOneKey, IsFromClient: true, MayLinger: true},
	KindCancel:      {body: new(Cancel), FirstFormat: 7, Scope: ScopeNoKey, IsFromClient: true},
	KindImport:      {body: new(ImportCommand), FirstFormat: 7, Scope: ScopeNoKey},
	KindImportSwap:  {body: new(Swap), FirstFormat: 7, Scope: ScopeAllKeys, IsFromClient: true},
	KindRestoreSwap: {body: new(Swap), FirstFormat: 7, Scope: ScopeAllKeys},

	KindFlushSwap:     {body: new(Swap), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true},
	KindValueOffload:  {body: new(ValueOffload), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true, MayLinger: true},
	KindCopyUpdate:    {body: new(CopyUpdate), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true},
	KindFeedUpdate:    {body: new(FeedUpdate), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true, MayLinger: true},
	KindCatalogChange: {body: new(CatalogChange), FirstFormat: 7, Scope: ScopeAllKeys, SkipsZoneConfirmation: true},
	KindSeal:          {body: new(Seal), FirstFormat: 7, Scope: ScopeAllKeys, SkipsZoneConfirmation: true, IsLeaderOnly: true},

	KindCatalogFloor:              {body: new(CatalogFloor), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true},
	KindWriteIDFloor:              {body: new(WriteIDFloor), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true, IsLeaderOnly: true},
	KindGenesisFloorCorrection:    {body: new(GenesisFloorCorrection), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true, IsLeaderOnly: true},
	KindDivergenceReport:          {body: new(DivergenceReport), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true},
	KindDivergenceAcknowledgement: {body: new(DivergenceAcknowledgement), FirstFormat: 7, Scope: ScopeNoKey, SkipsZoneConfirmation: true},
	KindRestoreStart:              {body: new(RestoreStart), FirstFormat: 7, Scope: ScopeAllKeys, SkipsZoneConfirmation: true},
	KindRetirement:                {body: new(Retirement), FirstFormat: 7, Scope: ScopeAllKeys, SkipsZoneConfirmation: true},
	KindRestoreEnd:                {body: new(RestoreEnd), FirstFormat: 7, Scope: ScopeAllKeys, SkipsZoneConfirmation: true},
}

// ListCommandKinds returns every kind that this program knows.
func ListCommandKinds() (kinds []CommandKind) {
	for kind := KindNoOp; kind < commandKindEnd; kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

// GetProperties returns the zero value for an unknown kind, which thus affects all keys and needs a zone confirmation.
func (kind CommandKind) GetProperties() CommandProperties {
	if kind >= commandKindEnd {
		return CommandProperties{}
	}
	return commandKinds[kind]
}

// NewBody returns an empty body of the kind's type, or nil if the kind is unknown.
func (kind CommandKind) NewBody() CommandBody {
	if body := kind.GetProperties().body; body != nil {
		return reflect.New(reflect.TypeOf(body).Elem()).Interface().(CommandBody)
	}
	return nil
}

// GetKind returns the kind of c.Body.
func (c *Command) GetKind() CommandKind { return c.Body.getKind() }

func (*NoOp) getKind() CommandKind                      { return KindNoOp }
func (*Write) getKind() CommandKind                     { return KindWrite }
func (*Cancel) getKind() CommandKind                    { return KindCancel }
func (*ImportCommand) getKind() CommandKind             { return KindImport }
func (*ValueOffload) getKind() CommandKind              { return KindValueOffload }
func (*CopyUpdate) getKind() CommandKind                { return KindCopyUpdate }
func (*FeedUpdate) getKind() CommandKind                { return KindFeedUpdate }
func (*CatalogChange) getKind() CommandKind             { return KindCatalogChange }
func (*Seal) getKind() CommandKind                      { return KindSeal }
func (*CatalogFloor) getKind() CommandKind              { return KindCatalogFloor }
func (*WriteIDFloor) getKind() CommandKind              { return KindWriteIDFloor }
func (*GenesisFloorCorrection) getKind() CommandKind    { return KindGenesisFloorCorrection }
func (*DivergenceReport) getKind() CommandKind          { return KindDivergenceReport }
func (*DivergenceAcknowledgement) getKind() CommandKind { return KindDivergenceAcknowledgement }
func (*RestoreStart) getKind() CommandKind              { return KindRestoreStart }
func (*Retirement) getKind() CommandKind                { return KindRetirement }
func (*RestoreEnd) getKind() CommandKind                { return KindRestoreEnd }

func (s *Swap) getKind() CommandKind {
	switch {
	case len(s.ImportedKeys) == 0 && !s.IsSalvage:
		return KindFlushSwap
	case s.ImportRun == WriteID{}:
		return KindRestoreSwap
	default:
		return KindImportSwap
	}
}
