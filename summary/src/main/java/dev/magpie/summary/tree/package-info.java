/** Merge trees as data: a shape makes a plan, and one executor runs any plan on any summary. */
package dev.magpie.summary.tree;
