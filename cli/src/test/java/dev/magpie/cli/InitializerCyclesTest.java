package dev.magpie.cli;

import static com.tngtech.archunit.core.domain.JavaModifier.ABSTRACT;
import static com.tngtech.archunit.core.domain.JavaModifier.STATIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaConstructor;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * The JVM locks a class while it initializes it. So two threads hang for ever if they enter a cycle
 * of static initializers at different classes.
 */
class InitializerCyclesTest {
  @Test
  void noClassNeedsItselfThroughAnothersInitializer() {
    assertThat(inCycles(ArchitectureTest.MAGPIE)).isEmpty();
  }

  @Test
  void aCycleThroughAConstructorAndAMethodIsFound() {
    assertThat(inCycles(new ClassFileImporter().importClasses(Hen.class, Egg.class)))
        .containsExactlyInAnyOrder(Hen.class.getName(), Egg.class.getName());
  }

  static final class Hen {
    static final Egg FIRST = new Egg();

    static int weight() {
      return 2;
    }

    private Hen() {}
  }

  static final class Egg {
    static final int WEIGHT = weigh();

    private static int weigh() {
      return Hen.weight() / 2;
    }
  }

  private static List<String> inCycles(JavaClasses classes) {
    Map<JavaClass, Set<JavaClass>> needs = new HashMap<>();
    classes.forEach(each -> needs.put(each, initializedBy(each, classes)));
    Traverser<JavaClass> graph = Traverser.forGraph(each -> needs.getOrDefault(each, Set.of()));
    return classes.stream()
        .filter(each -> Iterables.contains(graph.breadthFirst(needs.get(each)), each))
        .map(JavaClass::getName)
        .toList();
  }

  private static Set<JavaClass> initializedBy(JavaClass type, JavaClasses within) {
    Set<JavaClass> others = new HashSet<>();
    if (!type.isInterface()) {
      others.addAll(type.getAllRawSuperclasses());
      type.getAllRawInterfaces().stream()
          .filter(InitializerCyclesTest::hasDefaultMethod)
          .forEach(others::add);
    }
    Traverser.<JavaMember>forGraph(member -> usedBy(member, within))
        .breadthFirst(type.getStaticInitializer().stream().toList())
        .forEach(
            member -> {
              if (member instanceof JavaConstructor || member.getModifiers().contains(STATIC)) {
                others.add(member.getOwner());
              }
            });
    others.remove(type);
    return others;
  }

  private static boolean hasDefaultMethod(JavaClass type) {
    return type.getMethods().stream()
        .map(JavaMember::getModifiers)
        .anyMatch(modifiers -> !modifiers.contains(ABSTRACT) && !modifiers.contains(STATIC));
  }

  /** That includes what its lambdas use, since it may run them. */
  private static List<JavaMember> usedBy(JavaMember member, JavaClasses within) {
    if (!(member instanceof JavaCodeUnit code)) {
      return List.of();
    }
    return code.getAccessesFromSelf().stream()
        .filter(access -> within.contain(access.getTargetOwner().getName()))
        .<JavaMember>flatMap(access -> access.getTarget().resolveMember().stream())
        .toList();
  }
}
