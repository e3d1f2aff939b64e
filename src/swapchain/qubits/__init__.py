"""The qubit server, which holds the state of every qubit in the sites' processors.

Hidden bits at each site cannot break a Bell inequality, so this state has to be in one place. The server knows no
noise, protocol or clock: a site draws its errors and its chances itself, and sends them with the gates. The protocol
never talks to the server, and a site can name only its own qubits.
"""
