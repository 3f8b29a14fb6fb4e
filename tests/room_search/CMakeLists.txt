sluice_test(room_search_test . SIMULATED sluice_ledger_rig sluice_fakes)
