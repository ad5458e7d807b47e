# Activates the format of the new program, after which no node can go back. It can be interrupted and repeated.
- name: Finalize the upgrade
  hosts: localhost
  gather_facts: false
  vars_files: [defaults.yaml]
  tasks:
    - name: Request the status
      ansible.builtin.command: "{{ settings.command }} upgrade status --json"
      register: upgrade_status
      changed_when: false

    - name: Activate the format, and wait until every shard has it
      ansible.builtin.command: "{{ settings.command }} upgrade finalize --wait --wait-timeout {{ settings.wait_timeout }}"
      changed_when: (upgrade_status.stdout | from_json).state != 'complete'
