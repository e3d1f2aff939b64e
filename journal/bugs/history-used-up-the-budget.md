# A long history used up a lockstep program's budget

**Found by.** An outside check of the clients.

**How it showed.** After a million pairs, a program whose only call was `sleep(1)` was ended as `out_of_time`.

**Cause.** Time stands still until a program has had its history, and all of that wall time was charged to it.

**Fix.** A program is not charged while the site sends it history, nor for 0.1 ms for each verdict after that, up to 3 s. Letting time pass instead would have closed pairs while `accept` waited for the history.

**Cost.** The cluster's time stands still for as long as the history takes. `history=False` or cursors avoid that.

**Test.** `test_a_program_does_not_pay_for_the_sending_of_its_history`.
