package manage

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestTargetsNameEachNodeOnce(t *testing.T) {
	nodes := []adminapi.Node{
		{ID: 0, Address: "[2001:db8::1]:7001", PublicURL: "https://kv.test/0", Zone: "oslo"},
		{ID: 4, Address: "[2001:db8::2]:7001", PublicURL: "https://kv.test/4"},
	}
	if groups, err := listTargetGroups(nodes[:1], 7002, false); err != nil || fmt.Sprint(groups) != "[{[kv.test:7002] map[node:0 zone:oslo]}]" {
		t.Errorf("got %v and error %v", groups, err)
	}
	if groups, err := listTargetGroups(nodes, 7002, false); err == nil {
		t.Errorf("got %v, expected an error for the shared host", groups)
	}
	if groups, err := listTargetGroups(nodes, 9, true); err != nil || fmt.Sprint(groups[1]) != "{[[2001:db8::2]:9] map[node:4 zone:]}" {
		t.Errorf("got %v and error %v", groups, err)
	}
}
