package simulation

// admitDamage counts target as its groups' one node with a lost disk, unless they have another.
func (i *injector) admitDamage(target faultTarget) bool {
	if !i.mayLoseDisk(target.GetID()) {
		return false
	}
	state := i.nodes[target.Node]
	state.hasLostDisk, state.wasDamaged = true, true
	return true
}

// damageStore rolls the store back, or loses keys. Their loss is latent until a read meets it or the fault ends.
func (i *injector) damageStore(target faultTarget) func() {
	if !i.admitDamage(target) {
		return nil
	}
	disk := target.GetDisk()
	if backup := i.nodes[target.Node].backup; backup != nil && i.drawBool(0.3) {
		target.Crash(true)
		disk.RollBackStore(backup)
		disk.Scrub()
		return target.Start
	}
	disk.DamageRandomRange(i.cluster.GetRandom(), drawElement(i.generator, 1, 10, 1000))
	return disk.Scrub
}

func (i *injector) damageLog(target faultTarget) func() {
	if !i.admitDamage(target) {
		return nil
	}
	target.Crash(true)
	target.GetDisk().DamageLog(drawElement(i.generator, 1, 5, 1000), drawElement(i.generator, 0, 3, 50))
	return target.Start
}

// checkIntegrity fails the run if a node reports damage that no fault has caused, as replicas with different records would.
func (i *injector) checkIntegrity() {
	for _, node := range i.cluster.GetNodes() {
		if node.IsStopped() {
			continue
		}
		for _, group := range node.GetEngine().GetStatus().Groups {
			if group.IsDigestDisputed || !i.nodes[node].wasDamaged && (group.Damage != "" || group.RepairCount > 0) {
				i.cluster.Failf("node %d reports damage without a cause: %+v", node.GetID(), group)
			}
			if group.VerifiedIndex != 0 {
				i.counts["verified_digest"]++
			}
		}
	}
}
