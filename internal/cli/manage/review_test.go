package manage

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestReviewOfAnEarlierReleaseLeavesTheOffboardingIncomplete(t *testing.T) {
	var review adminapi.Review
	if err := json.Unmarshal([]byte(`{"tokens":[],"nodes":[],"kept_tokens":[]}`), &review); err != nil {
		t.Fatal(err)
	}
	if err := checkDecisionsMade(review); !errors.As(err, new(notMetError)) {
		t.Errorf("checkDecisionsMade returned %v, expected a notMetError", err)
	}
}
