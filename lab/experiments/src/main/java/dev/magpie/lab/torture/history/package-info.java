/** What a fault run writes down, and the files that hold it. */
package dev.magpie.lab.torture.history;
