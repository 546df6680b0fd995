/** Records the requests of a servlet container, such as that of Spring Boot. */
package dev.magpie.client.servlet;
