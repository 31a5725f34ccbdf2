# O3: the upgrade's `confirm-cut` failed after one more restart

Found by the independent test of upgrades (`upgrade_confirm_cut_fails`).

Sites of 0.2.0 store no leadership id, so a log of that release may be confirmed without a fence. It was recognized by having no ids, and
the first start logged one. The leader of such a log now sends its id to the sites at once, but logs it only with the fence. A restart
in between finds a log without ids again. An echo of the unlogged id counts as unknown, which only keeps the doubt.

A flag in the log would have worked too, but is a new stored format. A new cluster that crashes between its first two entries also has no
ids; nothing has been published from it.

Cost: none. Test: `UpgradeTest.queriesConvergeUntilTheLastSiteIsUpgraded` restarts the coordinator before the command.
