package config

import (
	"errors"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

type roleName struct {
	role wire.Roles
	name string
}

var roleNames = []roleName{
	{wire.RoleWrite, "write"}, {wire.RoleAdmin, "admin"}, {wire.RoleMetrics, "metrics"}, {wire.RoleBackup, "backup"},
}

// ParseRole returns the role with the given name.
func ParseRole(text string) (wire.Roles, error) {
	index := slices.IndexFunc(roleNames, func(entry roleName) bool { return entry.name == text })
	if index < 0 {
		return 0, errors.New("expected write, admin, metrics or backup")
	}
	return roleNames[index].role, nil
}

// FormatRoles returns the name of each role in roles.
func FormatRoles(roles wire.Roles) (names []string) {
	for _, entry := range roleNames {
		if roles&entry.role != 0 {
			names = append(names, entry.name)
		}
	}
	return names
}
