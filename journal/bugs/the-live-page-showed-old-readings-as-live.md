# The live page showed old readings as live

**Found by** an outside check in a browser. An outside check of the clients found the alert, in a real Prometheus.

**How it showed.** With one host stopped by SIGSTOP, the page showed figures of 5 to 8 wall seconds ago as live.
At a speed of 0, `status` gave the wall rate as the simulated one. A drained host's page said that the cluster did not answer.
`SwapchainTimeStandsStill` fired for one scrape, two minutes after a server had gone.

**Cause.** Each reading waited 5 s for the silent host, and the page counted its age from its arrival. The rate was divided by `speed or 1`.
The page took its own server for the cluster. The alert's window held one last sample, which never changes.

**Fix.** A reading has the time at which the hosts were asked, and the page withdraws it 3 s after that. By itself that would blank the page for as long as one host is frozen.
So a machine that was waited for in vain gets half a second for the next 30 s. A machine that comes back slow can thus pass for silent that much longer.
The simulated rate is left out at a speed of 0, the page says whose answer it lacks, and the alert needs a present sample.

**Tests.** `test_a_reading_is_as_old_as_its_question_and_a_silent_machine_ages_only_the_first`, `test_the_page_shows_no_old_figure_as_live`,
`test_no_rate_is_given_for_simulated_time_that_stands_still`, and the last case of `alerts_test.yml`.
