package recording

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/lab/followcheck"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// GetFollowerPath returns the path of the record of one process of followers.
func (d Directory) GetFollowerPath(index int) string {
	return d.join(fmt.Sprintf("followers-%d.gob", index))
}

func (d Directory) listFollowerPaths() []string { return listFiles(string(d), "followers-*.gob") }

// checkFollowers needs input.Operations.
func (d Directory) checkFollowers(input *report.Input) error {
	if input.FollowerCount == 0 {
		return nil
	}
	checker := followcheck.NewChecker(input.Operations, followcheck.Options{
		PreloadedKeyCount: input.PreloadedKeyCount, MeasuredFrom: input.Baseline.Start, AttackStart: input.Attack.Start, AttackEnd: input.Attack.End,
	})
	for _, path := range d.listFollowerPaths() {
		if err := checker.AddFile(path); err != nil {
			return err
		}
	}
	input.Followers = checker.GetResult()
	return nil
}
