# K2724: the full house fails two gates

**Open, and with no expected failure,** since it has shown only on 101 machines. [One run](../runs/the-full-house-after-the-collapse.md) had a handoff of 104 s, a twentieth of its tails direct, and 99 resumes of over 30 s. That entry has what is known of the causes.
