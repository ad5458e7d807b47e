package admin

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// expectedToken is the specification of a secret in a successor. It shares no logic with the service.
type expectedToken struct {
	// record is the token in the predecessor, if it is from there.
	record wire.Token
	// people has the holder and the issuers. original is the first token of its series of replacements.
	people                            []string
	prefix                            string
	creator, importer, original       *expectedToken
	isValid, isRevoked, isProvisional bool
}

// matchesChain reports whether matches accepts token, or with followsImporters one of its importers.
func (token *expectedToken) matchesChain(followsImporters bool, matches func(*expectedToken) bool) bool {
	if matches(token) {
		return true
	}
	for ; token != nil && followsImporters; token = token.creator {
		if token.importer != nil { // The earlier creators are tokens of the predecessor.
			return token.importer.matchesChain(true, matches)
		}
	}
	return false
}

// expectedRevocation selects the tokens of holder within prefix, or else those of target.
type expectedRevocation struct {
	holder, prefix string
	target         *expectedToken
	keepsCreated   bool
	// isUnscoped extends the revocation to every token with a prefix.
	isUnscoped bool
}

func (revocation expectedRevocation) selectsToken(token *expectedToken, followsImporters bool) bool {
	return token.matchesChain(followsImporters && !revocation.keepsCreated, func(token *expectedToken) bool {
		if revocation.target == nil {
			return slices.Contains(token.people, revocation.holder)
		}
		for token != nil && token.original != revocation.target.original && !revocation.keepsCreated {
			token = token.creator
		}
		return token != nil && token.original == revocation.target.original
	}) && (strings.HasPrefix(token.prefix, revocation.prefix) || revocation.isUnscoped && token.prefix != "")
}

func (revocation expectedRevocation) buildRequest() adminapi.RevokeTokensRequest {
	if revocation.target == nil {
		return adminapi.RevokeTokensRequest{Holders: []string{revocation.holder}, RevokesImports: true}
	}
	return adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(revocation.target.record.Hash)}, KeepsCreated: revocation.keepsCreated}
}

// importModel compares a successor with its specification after each action.
type importModel struct {
	*testing.T
	random          *rand.Rand
	backend         *tableBackend
	service         *Service
	first           wire.Token
	tokens          map[wire.Digest]*expectedToken
	snapshot, final []wire.Token
	revocations     []expectedRevocation
	hasFinalImport  bool
}

func drawOne[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func (model *importModel) requireSuccess(err error) {
	if model.Helper(); err != nil {
		model.Fatal(err)
	}
}

func (model *importModel) addToken(record wire.Token, creator *expectedToken) *expectedToken {
	token := &expectedToken{record: record, people: []string{record.Holder}, prefix: record.Prefix, creator: creator}
	if token.original, model.tokens[record.Hash] = token, token; creator != nil {
		token.people = append(token.people, creator.people...)
	}
	return token
}

func (model *importModel) drawChild(creator wire.Token) (adminapi.TokenSpecification, wire.Token) {
	specification := adminapi.TokenSpecification{
		SHA256: formatHash(fmt.Sprint(model.random.Uint64())), Holder: drawOne(model.random, modelHolders[1:]...), Prefix: creator.Prefix,
		Roles: config.FormatRoles(drawOne(model.random, wire.AllRoles, wire.AllRoles, wire.RoleWrite)),
	}
	if creator.Prefix == "" {
		specification.Prefix = drawOne(model.random, "", "", "herald/", "gazette/")
	}
	token, err := buildToken(specification, creator, testTime+wire.Timestamp(len(model.tokens)))
	model.requireSuccess(err)
	return specification, token
}

func (model *importModel) drawAdministrator(tokens []wire.Token) wire.Token {
	return drawOne(model.random, slices.DeleteFunc(slices.Clone(tokens), func(token wire.Token) bool { return token.Roles == wire.RoleWrite })...)
}

// buildFiles gives the predecessor a history, in which an administrator may revoke an issuer of theirs after the snapshot.
func (model *importModel) buildFiles() {
	addRecords := func(count int) {
		for range count {
			creator := model.drawAdministrator(model.final)
			_, token := model.drawChild(creator)
			model.final = append(model.final, model.addToken(token, model.tokens[creator.Hash]).record)
		}
	}
	model.final = []wire.Token{model.addToken(wire.Token{Hash: auth.HashSecret("old"), Roles: wire.AllRoles, Holder: "cluster-init"}, nil).record}
	addRecords(10)
	model.snapshot = slices.Clone(model.final)
	actor, holder := model.drawAdministrator(model.final), drawOne(model.random, modelHolders[1:]...)
	if previous := model.tokens[actor.Hash]; actor.Holder != holder && slices.Contains(previous.people, holder) {
		record, err := buildReplacement(actor, adminapi.RevokeTokensRequest{Holders: []string{holder}, ReplacementSHA256: formatHash("replacement")}, testTime+100)
		model.requireSuccess(err)
		model.final = append(slices.DeleteFunc(model.final, func(token wire.Token) bool { return slices.Contains(model.tokens[token.Hash].people, holder) }), record)
		replacement := model.addToken(record, previous.creator)
		replacement.original, replacement.people = previous, slices.DeleteFunc(slices.Clone(previous.people), func(name string) bool { return name == holder })
	}
	addRecords(4)
	if model.random.IntN(3) == 0 { // An earlier release accepted a duplicate ID.
		duplicate := wire.Token{Hash: drawOne(model.random, model.final...).Hash, Roles: wire.RoleWrite, Holder: "desk", Prefix: "herald/", CreatedAt: testTime + 1000}
		duplicate.Hash[wire.TokenIDSize]++
		model.final = slices.Insert(model.final, 0, duplicate)
	}
}

func (model *importModel) sendRevocation(actor wire.Token, request adminapi.RevokeTokensRequest) error {
	ctx, err := model.service.StartAction(model.Context(), actor, Ticket{Version: model.backend.table.GetVersion(), Time: testTime}, request)
	model.requireSuccess(err)
	_, err = model.service.RevokeTokens(ctx, actor, request)
	return err
}

// applyRevocation records every revocation, except that of a valid token with keep_created, which needs no record.
func (model *importModel) applyRevocation(revocation expectedRevocation) {
	if !revocation.keepsCreated || !revocation.target.isValid {
		model.revocations = append(model.revocations, revocation)
	}
	for _, token := range model.tokens {
		if token.isValid && revocation.selectsToken(token, true) {
			token.isValid, token.isRevoked = false, true
		}
	}
}

func (model *importModel) drawRevocation(candidates []wire.Token) expectedRevocation {
	target := model.tokens[drawOne(model.random, candidates...).Hash]
	if target == nil || target.creator == nil || model.random.IntN(3) == 0 {
		return expectedRevocation{holder: drawOne(model.random, modelHolders[1:]...)}
	}
	return expectedRevocation{target: target, keepsCreated: model.random.IntN(2) == 0}
}

func (model *importModel) revokeTokens() {
	actor, revocation := model.first, model.drawRevocation(model.backend.listTokens())
	if candidate := model.drawAdministrator(model.backend.listTokens()); candidate.Prefix != "" && revocation.target == nil {
		actor, revocation.prefix = candidate, candidate.Prefix
	}
	model.Logf("%s revokes %+v", GetTokenID(actor.Hash), revocation.buildRequest())
	err := model.sendRevocation(actor, revocation.buildRequest())
	if revocation.target == nil && (errors.Is(err, adminapi.ErrRefused) || actor.Prefix != "" && errors.Is(err, publicapi.ErrForbidden)) {
		return // The name matches no token, the token of actor, or one outside its prefix.
	}
	model.requireSuccess(err)
	model.applyRevocation(revocation)
	if actor.Prefix != "" && model.backend.predecessors == nil {
		model.revocations[len(model.revocations)-1].isUnscoped = true
	}
}

// revokeAbsentCreator revokes the ID of an admin token that only the file has, with a token of the same prefix.
func (model *importModel) revokeAbsentCreator(actor wire.Token) {
	for _, record := range model.snapshot {
		revocation := expectedRevocation{target: model.tokens[record.Hash], prefix: actor.Prefix}
		if record.Prefix != actor.Prefix || record.Roles == wire.RoleWrite || revocation.target.isValid || revocation.selectsToken(model.tokens[actor.Hash], true) {
			continue
		}
		model.Logf("%s revokes %+v", GetTokenID(actor.Hash), revocation.buildRequest())
		if err := model.sendRevocation(actor, revocation.buildRequest()); !errors.Is(err, adminapi.ErrRefused) { // No stored token names the ID.
			model.requireSuccess(err)
			model.applyRevocation(revocation)
		}
	}
}

// upgradeAfterRevocation stores a tombstone without a marker, as format 7 does, and finalizes wire.SafetyFormat.
func (model *importModel) upgradeAfterRevocation() {
	record := drawOne(model.random, model.snapshot[1:]...)
	model.Logf("format 7 revokes %s", GetTokenID(record.Hash))
	commitLegacyRevocation(model.backend, record)
	model.applyRevocation(expectedRevocation{target: model.tokens[record.Hash]})
}

// importFile performs the steps of "token import".
func (model *importModel) importFile(actor wire.Token, isFinal bool) {
	file, flags, revocation := model.snapshot, adminapi.RevokeTokensRequest{}, (*expectedRevocation)(nil)
	if isFinal {
		file, model.hasFinalImport = model.final, true
	}
	if actor == model.first && model.random.IntN(2) == 0 {
		revocation = new(model.drawRevocation(file))
		flags = revocation.buildRequest()
	}
	model.Logf("%s imports with is_final=%t and %+v", GetTokenID(actor.Hash), isFinal, flags)
	selection, err := SelectImportedTokens(file, flags)
	if model.requireSuccess(err); revocation != nil {
		model.requireSuccess(model.sendRevocation(actor, selection.Revocation))
		model.applyRevocation(*revocation)
	}
	isEligible := func(token wire.Token) bool { return isFinal || token.Roles == wire.RoleWrite }
	importRecords(model.T, model.backend, actor, isFinal, slices.DeleteFunc(selection.Tokens, func(token wire.Token) bool { return !isEligible(token) })...)
	for _, record := range file {
		token := model.tokens[record.Hash]
		if token == nil || !isEligible(record) || token.isRevoked || token.isValid && (!token.isProvisional || !isFinal) {
			continue
		}
		if !slices.ContainsFunc(model.revocations, func(revocation expectedRevocation) bool { return revocation.selectsToken(token, false) }) {
			token.isValid, token.isProvisional, token.importer = true, !isFinal, model.tokens[actor.Hash]
		}
	}
}

// importForgedRecord claims the first token of the predecessor as its creator.
func (model *importModel) importForgedRecord(actor wire.Token) {
	_, record := model.drawChild(model.snapshot[0])
	record.Holder = "forged"
	model.Logf("%s forges %s", GetTokenID(actor.Hash), GetTokenID(record.Hash))
	importRecords(model.T, model.backend, actor, true, record)
	token := model.addToken(record, model.tokens[model.snapshot[0].Hash])
	token.isValid, token.importer = true, model.tokens[actor.Hash]
}

// createToken may choose the ID of a token of the file. It revokes such a token at once, which must not affect the other.
func (model *importModel) createToken(actor wire.Token) {
	specification, record := model.drawChild(actor)
	isDuplicate := actor.Prefix != "" && model.random.IntN(3) == 0
	if isDuplicate {
		specification.SHA256 = GetTokenID(drawOne(model.random, model.final...).Hash) + specification.SHA256[2*wire.TokenIDSize:]
	}
	model.Logf("%s creates %+v", GetTokenID(actor.Hash), specification)
	_, err := model.service.CreateTokens(model.Context(), actor, adminapi.CreateTokensRequest{Tokens: []adminapi.TokenSpecification{specification}})
	if !isDuplicate {
		model.requireSuccess(err)
		model.addToken(record, model.tokens[actor.Hash]).isValid = true
	} else if err == nil {
		model.requireSuccess(model.sendRevocation(actor, adminapi.RevokeTokensRequest{IDs: []string{specification.SHA256[:2*wire.TokenIDSize]}, KeepsCreated: true}))
	}
}

func (model *importModel) compareTokens() {
	remaining := maps.Clone(model.tokens)
	for _, token := range model.backend.listTokens() {
		if expected := remaining[token.Hash]; expected == nil || !expected.isValid {
			model.Fatalf("token %s is valid, expected it to be revoked or left out: %+v", GetTokenID(token.Hash), token)
		}
		delete(remaining, token.Hash)
	}
	for hash, token := range remaining {
		if token.isValid {
			model.Fatalf("token %s is missing, expected it to be valid: %+v", GetTokenID(hash), token.record)
		}
	}
}

func TestSuccessorHasExactlyTheExpectedTokens(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				model := &importModel{T: t, random: rand.New(rand.NewPCG(uint64(seed), 1)), tokens: map[wire.Digest]*expectedToken{}}
				model.buildFiles()
				model.first = wire.Token{Hash: auth.HashSecret("new"), Roles: wire.AllRoles, Holder: "cluster-init"}
				model.addToken(model.first, nil).isValid, model.backend = true, newTableBackend(model.first)
				model.service = &Service{Backend: model.backend, Genesis: wire.Genesis{FirstVersion: 1, Tokens: []wire.Token{model.first}}}
				if seed%4 == 1 {
					model.upgradeAfterRevocation()
				}
				if seed%4 == 2 {
					model.backend.predecessors = nil
					for range 8 {
						model.createToken(model.drawAdministrator(model.backend.listTokens()))
						model.revokeTokens()
					}
					model.backend.predecessors = []string{modelPredecessorID}
				}
				for step := range 30 {
					switch actor, kind := model.drawAdministrator(model.backend.listTokens()), model.random.IntN(10); {
					case kind < 2:
						model.revokeTokens()
					case kind < 5 && actor.Prefix == "":
						model.importFile(drawOne(model.random, actor, model.first), model.hasFinalImport || step > seed%20)
					case kind == 5 && actor.Prefix == "":
						model.importForgedRecord(actor)
					case kind < 5 && actor.Prefix != "":
						model.revokeAbsentCreator(actor)
					default:
						model.createToken(actor)
					}
					model.compareTokens()
				}
			})
		})
	}
}
