package scenario

import "time"

// Upgrade performs the steps of package upgrade during the attack phase. The attack lasts until the finalization, and the
// phase until the last step, so Scenario.Duration is only the least length of both.
type Upgrade struct {
	// Timeout limits all steps together.
	Timeout time.Duration `yaml:"timeout"`
	// KillShare, unless zero, kills that share of the commands and of the batches, and the first in each step.
	KillShare float64 `yaml:"kill_share"`
}

func (v validator) validateUpgrade(s *Scenario) {
	if s.Upgrade == nil {
		return
	}
	v.requireDuration("upgrade.timeout", s.Upgrade.Timeout, s.Duration)
	v.requireShare("upgrade.kill_share", s.Upgrade.KillShare)
	hasConstantBlock := len(s.Attacks) == 1 && s.Attacks[0].Mode == ModeBlock && s.Attacks[0].Window == Window{} && s.Attacks[0].OnTime == 0
	isWithinLimit := hasConstantBlock && s.Attacks[0].GetNodeCount(s.NodeCount) < s.NodeCount/2
	v.require(isWithinLimit, "attacks", "another list", "one block of under half of the nodes, without start, duration or on_time, in a scenario with upgrade")
	hasOtherFault := len(s.Faults) > 0 || s.HasStolenSecrets || s.HasControl || s.Cluster.IsLayoutFrozen || s.Cluster.UsesTLS
	v.require(!hasOtherFault, "upgrade", "set", "no value with faults, stolen_secrets, with_control, cluster.frozen_layout or cluster.tls")
}
