"""Clients elsewhere: `tokens` has the commands, and `proxy` is what listens at each host's `--listen` address.

The council keeps the tokens' digests. The proxy checks a client's token, and names its application `TEAM:APP` to the
site. A site already keeps applications apart, and `gateway/teams.py` holds a team to its limits.
journal/teams.md has the reasons.
"""
