# The log holds what the client sent

Status: in force. An entry holds each batch's events in form 6, as they came. Lists are logged again with each window, and a batch with an unknown list is withdrawn.
