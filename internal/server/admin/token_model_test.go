package admin

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

var modelSeedCount = flag.Int("model-seeds", 200, "number of seeds of each model test")

var modelHolders = []string{"", "alice", "bob", "contractor", "deploy-bot"}

// modelToken is what has really happened to a secret, whatever its record says.
type modelToken struct {
	// creator may be a token of the predecessor. original is the first token of its series of replacements.
	creator, importer, original *modelToken
	isStolen                    bool
}

// descendsFrom does not follow a path through exempt. With followsImports, an importer replaces the creator.
func (token *modelToken) descendsFrom(ancestor, exempt *modelToken, followsImports bool) bool {
	if token == nil || exempt != nil && token.original == exempt.original {
		return false
	}
	parent := token.original.creator
	if followsImports && token.original.importer != nil {
		parent = token.original.importer
	}
	return token.original == ancestor.original || parent.descendsFrom(ancestor, exempt, followsImports)
}

// tokenModel sends random actions of a thief and of honest administrators to a successor.
type tokenModel struct {
	*testing.T
	random   *rand.Rand
	backend  *tableBackend
	service  *Service
	tokens   map[wire.Digest]*modelToken
	file     []wire.Token
	operator wire.Token
	// revokedBySelf has the tokens that have revoked or replaced themselves.
	revokedBySelf idSet
}

func drawElement[Element any](model *tokenModel, elements []Element) Element {
	return elements[model.random.IntN(len(elements))]
}

// addSecret returns the hexadecimal hash of a new secret. Whoever has a creator's secret sees the new one.
func (model *tokenModel) addSecret(creator *modelToken) (string, *modelToken) {
	secret, token := fmt.Sprint("secret ", len(model.tokens)), &modelToken{creator: creator, isStolen: creator != nil && creator.isStolen}
	token.original, model.tokens[auth.HashSecret(secret)] = token, token
	return formatHash(secret), token
}

func (model *tokenModel) drawSpecification(creator wire.Token) adminapi.TokenSpecification {
	hash, _ := model.addSecret(model.tokens[creator.Hash])
	roles := drawElement(model, []wire.Roles{wire.AllRoles, wire.AllRoles, wire.RoleWrite})
	return adminapi.TokenSpecification{SHA256: hash, Roles: config.FormatRoles(roles), Holder: drawElement(model, modelHolders)}
}

func newTokenModel(t *testing.T, seed int) *tokenModel {
	model := &tokenModel{T: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), tokens: map[wire.Digest]*modelToken{}, revokedBySelf: idSet{}}
	newFirstToken := func() wire.Token {
		hash, _ := model.addSecret(nil)
		digest, _ := config.ParseDigest(hash)
		return wire.Token{Hash: digest, Roles: wire.AllRoles, Holder: "cluster-init"}
	}
	first := newFirstToken()
	model.file = []wire.Token{newFirstToken()}
	for range 8 {
		creator := drawElement(model, slices.DeleteFunc(slices.Clone(model.file), func(token wire.Token) bool { return !isUnrestricted(token) }))
		token, err := buildToken(model.drawSpecification(creator), creator, testTime)
		model.requireSuccess(err)
		model.file, model.tokens[token.Hash].isStolen = append(model.file, token), model.random.IntN(4) == 0
	}
	model.backend, model.operator = newTableBackend(first), first
	model.service = &Service{Backend: model.backend, Genesis: wire.Genesis{FirstVersion: 1, Tokens: []wire.Token{first}}}
	if model.random.IntN(3) > 0 {
		specification := model.drawSpecification(first)
		specification.Roles, specification.Holder = config.FormatRoles(wire.AllRoles), "operator"
		_, err := model.service.CreateTokens(t.Context(), first, adminapi.CreateTokensRequest{Tokens: []adminapi.TokenSpecification{specification}})
		model.requireSuccess(err)
		model.operator = model.findToken(specification.SHA256)
	}
	model.tokens[first.Hash].isStolen = model.random.IntN(2) == 0
	return model
}

func (model *tokenModel) requireSuccess(err error) {
	if model.Helper(); err != nil {
		model.Fatal(err)
	}
}

func (model *tokenModel) findToken(hexadecimalHash string) wire.Token {
	hash, _ := config.ParseDigest(hexadecimalHash)
	tokens := model.backend.listTokens()
	return tokens[slices.IndexFunc(tokens, func(token wire.Token) bool { return token.Hash == hash })]
}

func (model *tokenModel) addReplacement(actor wire.Token) string {
	hash, replacement := model.addSecret(model.tokens[actor.Hash])
	replacement.original = model.tokens[actor.Hash].original
	return hash
}

func (model *tokenModel) importTokens(actor wire.Token, tokens []wire.Token) {
	request := adminapi.ImportTokensRequest{ClusterID: modelPredecessorID, SuccessorID: model.service.getClusterID()}
	for _, token := range tokens {
		request.Tokens = append(request.Tokens, publicapi.NewTokenRecord(token))
	}
	previous := model.backend.listTokens()
	_, err := model.service.ImportTokens(model.Context(), actor, request)
	model.requireSuccess(err)
	for _, token := range model.backend.listTokens() {
		if !slices.Contains(previous, token) {
			model.tokens[token.Hash].importer = model.tokens[actor.Hash]
		}
	}
}

// forgeRecord claims to be a child or a replacement of any token, or a first token.
func (model *tokenModel) forgeRecord() wire.Token {
	victim := drawElement(model, append(model.backend.listTokens(), model.operator, drawElement(model, model.file)))
	hash, secret := model.addSecret(nil)
	secret.isStolen, victim.Roles = true, wire.AllRoles
	record, err := buildToken(adminapi.TokenSpecification{SHA256: hash, Roles: config.FormatRoles(wire.AllRoles), Holder: "forged"}, victim, testTime)
	model.requireSuccess(err)
	switch model.random.IntN(4) {
	case 0:
		record.EarlierIDs = wire.TokenIDList(victim.GetLineageID())
	case 1:
		record = wire.Token{Hash: record.Hash, Roles: wire.AllRoles, Holder: "cluster-init"}
	}
	return record
}

// performRandomAction never ends the operator's token, which any unrestricted token could do.
func (model *tokenModel) performRandomAction() {
	actor := drawElement(model, slices.DeleteFunc(model.backend.listTokens(), func(token wire.Token) bool { return !isUnrestricted(token) }))
	var err error
	switch kind := model.random.IntN(10); {
	case kind < 2 && actor != model.operator:
		model.revokedBySelf[GetTokenID(actor.Hash)] = true
		_, err = model.service.RevokeTokens(model.Context(), actor, adminapi.RevokeTokensRequest{ReplacementSHA256: model.addReplacement(actor)})
	case kind == 2 && actor != model.operator:
		model.revokedBySelf[GetTokenID(actor.Hash)] = true
		_, err = model.service.RevokeTokens(model.Context(), actor, adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(actor.Hash)}, KeepsCreated: true})
	case kind == 3, kind == 4:
		model.importTokens(actor, slices.DeleteFunc(slices.Clone(model.file), func(wire.Token) bool { return model.random.IntN(2) == 0 }))
	case kind < 7 && model.tokens[actor.Hash].isStolen:
		model.importTokens(actor, []wire.Token{model.forgeRecord()})
	default:
		_, err = model.service.CreateTokens(model.Context(), actor, adminapi.CreateTokensRequest{Tokens: []adminapi.TokenSpecification{model.drawSpecification(actor)}})
	}
	model.requireSuccess(err)
}

// revokeUnderContention lets the others act before every commit of request.
func (model *tokenModel) revokeUnderContention(request adminapi.RevokeTokensRequest) error {
	const maxCommitCount = 3 // The fence, one conflict with the first token's replacement, and the revocation.
	commitCount := 0
	model.backend.beforeCommit = func() {
		if commitCount++; commitCount > maxCommitCount {
			model.Fatalf("the revocation needs over %d commits", maxCommitCount)
		}
		for range model.random.IntN(8) {
			model.performRandomAction()
		}
	}
	ctx, err := model.service.StartAction(model.Context(), model.operator, Ticket{Version: model.backend.table.GetVersion(), Time: testTime}, request)
	model.requireSuccess(err)
	_, err = model.service.RevokeTokens(ctx, model.operator, request)
	if model.backend.beforeCommit = nil; err == nil && request.ReplacementSHA256 != "" {
		model.operator = model.findToken(request.ReplacementSHA256)
	}
	return err
}

// requireRevoked also imports the whole file again, which must revive nothing.
func (model *tokenModel) requireRevoked(description string, isSelected func(wire.Token, *modelToken) bool) {
	model.importTokens(model.operator, model.file)
	for _, token := range model.backend.listTokens() {
		if isSelected(token, model.tokens[token.Hash]) {
			model.Fatalf("%s has spared %+v", description, token)
		}
	}
}

func (model *tokenModel) checkRevocationByID() (isCommitted bool) {
	target := drawElement(model, model.backend.listTokens())
	ancestor, operator := model.tokens[target.Hash], model.tokens[model.operator.Hash]
	firstTokens := []*modelToken{model.tokens[model.service.Genesis.Tokens[0].Hash], model.tokens[model.file[0].Hash]}
	if target == model.operator || slices.Contains(firstTokens, ancestor.original) {
		return false // The ID of a first token does not select its descendants.
	}
	err := model.revokeUnderContention(adminapi.RevokeTokensRequest{IDs: []string{GetTokenID(target.Hash)}})
	if errors.Is(err, adminapi.ErrRefused) {
		return false
	}
	model.requireSuccess(err)
	model.requireRevoked("the revocation of "+GetTokenID(target.Hash), func(_ wire.Token, token *modelToken) bool {
		return token.descendsFrom(ancestor, operator, false) || token.descendsFrom(ancestor, operator, true)
	})
	return true
}

func (model *tokenModel) checkRevocationByHolder() {
	held := slices.DeleteFunc(append(model.backend.listTokens(), model.file...), func(token wire.Token) bool { return token.Holder != "contractor" })
	model.requireSuccess(model.revokeUnderContention(adminapi.RevokeTokensRequest{Holders: []string{"contractor"}, AcceptsUnknownNames: true}))
	model.requireRevoked("the revocation by holder", func(_ wire.Token, token *modelToken) bool {
		return slices.ContainsFunc(held, func(record wire.Token) bool {
			ancestor := model.tokens[record.Hash]
			return token.descendsFrom(ancestor, nil, false) || token.descendsFrom(ancestor, nil, true)
		})
	})
}

// checkOffboarding keeps only tokens of which the manual permits that: the thief has neither them nor what they created.
func (model *tokenModel) checkOffboarding() {
	request := adminapi.RevokeTokensRequest{IsOffboarding: true, ListedRoles: config.FormatRoles(wire.AllRoles), ReplacementSHA256: model.addReplacement(model.operator)}
	replacementHash, _ := config.ParseDigest(request.ReplacementSHA256)
	model.tokens[replacementHash].isStolen = false
	for _, candidate := range model.backend.listTokens() {
		isSafe := candidate != model.operator && model.random.IntN(2) == 0
		for _, token := range model.tokens {
			if token.isStolen && token.descendsFrom(model.tokens[candidate.Hash], nil, false) {
				isSafe = false
			}
		}
		if isSafe {
			request.KeepTokens = append(request.KeepTokens, GetTokenID(candidate.Hash))
		}
	}
	model.revokedBySelf = idSet{}
	model.requireSuccess(model.revokeUnderContention(request))
	expectedIDs := slices.DeleteFunc(slices.Clone(request.KeepTokens), func(id string) bool { return model.revokedBySelf[id] })
	isValid := collectOwnIDs(model.backend.listTokens())
	if index := slices.IndexFunc(expectedIDs, func(id string) bool { return !isValid[id] }); index >= 0 {
		model.Fatalf("the offboarding has revoked the kept token %s", expectedIDs[index])
	}
	model.requireRevoked("the offboarding", func(_ wire.Token, token *modelToken) bool { return token.isStolen })
}

func TestNoTokenEscapesARevocation(t *testing.T) {
	revocationCount := 0
	for seed := range *modelSeedCount {
		synctest.Test(t, func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Logf("the seed is %d", seed)
				}
			}()
			model := newTokenModel(t, seed)
			for range 3 {
				for range model.random.IntN(12) {
					model.performRandomAction()
				}
				switch model.random.IntN(4) {
				case 0:
					model.checkRevocationByHolder()
				case 1, 2:
					if model.checkRevocationByID() {
						revocationCount++
					}
				}
			}
			model.checkOffboarding()
		})
	}
	if revocationCount < *modelSeedCount/2 {
		t.Errorf("%d revocations by ID were committed, expected at least %d", revocationCount, *modelSeedCount/2)
	}
}
