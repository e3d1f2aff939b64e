# A program lost its pairs while its site kept it waiting

**Found by.** An outside check of the clients.

**How it showed.** Under `--speed auto`, a program that ignored its pairs at one site made a prompt one at another lose from a
third to nearly all of its own as `lease_over`.

**Cause.** Each pair's 50 wall milliseconds began when it opened. They ran on while the program waited for the answer to an
earlier use, which came only once the other site let time move.

**Fix.** Each use gives the application's other open pairs at that site their 50 ms again.

**Cost.** A program that uses its pairs slowly holds time up for 50 ms a pair, where several pairs used to share one wait.

**Test.** The last in `tests/client/test_answers_in_time.py`.
