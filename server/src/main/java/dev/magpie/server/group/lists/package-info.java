/**
 * The lists of frequent names against which senders encode their events. A group's {@code
 * ListKeeper} makes and retires them, each node's {@code ListShelf} has copies, and a connection's
 * {@code ListFeed} puts their pieces into receipts. All of this only saves bytes and time: the log
 * alone says which lists are live.
 */
package dev.magpie.server.group.lists;
